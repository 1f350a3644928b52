package dev.lanternfish.core;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A failure of the node's own disk, so the same work may succeed on another node. */
public final class ScratchException extends SqlException {
  private ScratchException(SqlState state, String message, @Nullable IOException cause) {
    super(state, message, cause);
  }

  public static ScratchException full(String message) {
    return new ScratchException(SqlState.DISK_FULL, message, null);
  }

  static ScratchException of(IOException e) {
    boolean full = String.valueOf(e.getMessage()).contains("No space left");
    return new ScratchException(
        full ? SqlState.DISK_FULL : SqlState.IO_ERROR, "could not spill to disk: " + e, e);
  }

  static ScratchException damaged(Path directory) {
    return new ScratchException(
        SqlState.DATA_CORRUPTED,
        "a scratch file in %s does not match its checksum: the node's disk is faulty"
            .formatted(directory),
        null);
  }
}
