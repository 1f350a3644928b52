package dev.lanternfish.engine.activity;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.regex.Pattern;

/** An error in a form that can be stored and sent. */
public record Failure(SqlState state, String message) {
  private static final Pattern ROW = Pattern.compile("(?s)( failed for a row: \\w+).*");

  public static Failure of(SqlException error) {
    return new Failure(error.state(), TrackedStatement.cut(String.valueOf(error.getMessage())));
  }

  /**
   * For a record that no erasure reaches. It leaves out the row for which a call failed, and the
   * gateway's words, which may repeat it.
   */
  Failure withoutRow() {
    return new Failure(state, ROW.matcher(message).replaceFirst("$1"));
  }
}
