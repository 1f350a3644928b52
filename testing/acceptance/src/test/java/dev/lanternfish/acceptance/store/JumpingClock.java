package dev.lanternfish.acceptance.store;

import static org.awaitility.Awaitility.await;

import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;

/** The wall clock of a cluster's processes, moved by libfaketime. Their timers are not affected. */
public final class JumpingClock {
  private final Path file;
  private Duration offset;

  public JumpingClock(Path directory) throws IOException {
    this(directory, Duration.ZERO);
  }

  JumpingClock(Path directory, Duration offset) throws IOException {
    this.offset = offset;
    file = Files.writeString(directory.resolve("clock"), setting());
  }

  private String setting() {
    return String.format(Locale.ROOT, "%+d", offset.toSeconds());
  }

  public Map<String, String> environment() {
    return Map.of(
        "LD_PRELOAD", "/usr/$LIB/faketime/libfaketime.so.1",
        "FAKETIME_TIMESTAMP_FILE", file.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
        "FAKETIME_DISABLE_SHM", "1",
        "NO_FAKE_STAT", "1");
  }

  Instant now() {
    return Instant.now().plus(offset);
  }

  /** Returns once every process has read the file again, as the session's has by its own word. */
  public void jump(Duration step, Sql session) throws IOException {
    offset = offset.plus(step);
    Path next = file.resolveSibling("clock.next");
    Files.writeString(next, setting());
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    await()
        .pollDelay(Duration.ofMillis(2100))
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                Math.abs(
                        session.number("SELECT extract(epoch FROM clock_timestamp())")
                            - (double) now().getEpochSecond())
                    < 60);
  }
}
