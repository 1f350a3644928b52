package dev.lanternfish.cli.local;

import dev.lanternfish.core.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * Tells {@code cluster status} about a node. The node locks the file for as long as it lives, which
 * a pid cannot show, since pids are reused.
 */
public final class RunFile implements AutoCloseable {
  /** The ports are 0 until the node serves. */
  public record Contents(long pid, int sqlPort, int httpPort) {
    boolean serving() {
      return httpPort != 0;
    }
  }

  private static final int LENGTH = 128;

  private final FileChannel file;

  private RunFile(FileChannel file) {
    this.file = file;
  }

  public static RunFile hold(Path path) throws IOException {
    RunFile held =
        new RunFile(FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    held.write(0, 0);
    held.file.lock();
    return held;
  }

  /** Overwrites in place at one length, so that no reader finds the file empty. */
  public void write(int sqlPort, int httpPort) throws IOException {
    String json =
        Json.MAPPER.writeValueAsString(
            new Contents(ProcessHandle.current().pid(), sqlPort, httpPort));
    file.write(
        ByteBuffer.wrap(String.format("%-" + LENGTH + "s", json).getBytes(StandardCharsets.UTF_8)),
        0);
  }

  /** What a living node wrote. */
  static synchronized Optional<Contents> read(Path path) throws IOException {
    if (!Files.exists(path)) {
      return Optional.empty();
    }
    try (FileChannel file = FileChannel.open(path);
        FileLock free = file.tryLock(0, Long.MAX_VALUE, true)) {
      return free != null
          ? Optional.empty()
          : Optional.of(Json.read(Files.readAllBytes(path), Contents.class));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
