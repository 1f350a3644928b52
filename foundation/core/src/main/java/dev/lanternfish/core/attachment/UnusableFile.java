package dev.lanternfish.core.attachment;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/**
 * The fault of one row's file, and not of its location. The message leaves out the path, which is
 * the row's data.
 */
public final class UnusableFile extends SqlException {
  public UnusableFile(SqlState state, AttachmentSource.File file, String problem) {
    super(state, "a file in location \"%s\" %s".formatted(file.location(), problem));
  }

  public static UnusableFile changed(AttachmentSource.File file) {
    return new UnusableFile(SqlState.SERIALIZATION_FAILURE, file, "changed while it was read");
  }
}
