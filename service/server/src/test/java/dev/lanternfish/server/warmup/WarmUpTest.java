package dev.lanternfish.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.attachment.LocationFiles;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @TempDir private Path directory;

  @Test
  void everyCallIsAnsweredAndNothingIsLeft() throws IOException {
    Path scratch = directory.resolve("scratch");

    int answered =
        WarmUp.run(scratch, LocationFiles.OF_THIS_NODE.get(), Duration.ofMinutes(5), () -> true);

    assertThat(answered).isEqualTo(20_000);
    assertThat(directory).isEmptyDirectory();
    assertThat(Metrics.globalRegistry.find("lanternfish.gateway.requests").meters()).isEmpty();
  }

  @Test
  void itMakesWayForRealCalls() throws IOException {
    var checks = new AtomicInteger();
    int answered =
        WarmUp.run(
            directory.resolve("scratch"),
            LocationFiles.OF_THIS_NODE.get(),
            Duration.ofMinutes(5),
            () -> checks.incrementAndGet() <= 2);

    assertThat(answered).isEqualTo(500);
  }

  @Test
  void itEndsWhenItsTimeIsUp() throws IOException {
    assertThat(
            WarmUp.run(
                directory.resolve("scratch"),
                LocationFiles.OF_THIS_NODE.get(),
                Duration.ZERO,
                () -> true))
        .isZero();
  }
}
