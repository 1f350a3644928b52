package dev.lanternfish.tables.text;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A file's own bytes break the rules of its format. Only this may quarantine a file, so it never
 * stands for a doubt that an option settles, a limit, a type, or a fault of the store or the node.
 */
public final class MalformedFile extends SqlException {
  /** The same, where a stream can throw only an IOException. */
  public static final class Damage extends IOException {
    public Damage(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  public MalformedFile(SqlState state, String message, @Nullable Throwable cause) {
    super(state, message, cause);
  }

  /** The problem must not quote the line, which may be a customer's words. */
  public static MalformedFile at(long line, String problem) {
    return new MalformedFile(SqlState.BAD_COPY_FILE_FORMAT, "line " + line + ": " + problem, null);
  }
}
