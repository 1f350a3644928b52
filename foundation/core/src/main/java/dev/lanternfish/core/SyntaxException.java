package dev.lanternfish.core;

/** A syntax error with its place in the text, which clients point at. */
public final class SyntaxException extends SqlException {
  private final int position;

  /** The index is that of a char in the text. */
  public SyntaxException(String message, String sql, int index) {
    super(SqlState.SYNTAX_ERROR, message);
    this.position = sql.codePointCount(0, index) + 1;
  }

  /** Counted in characters from 1, as the protocol has it. */
  public int position() {
    return position;
  }
}
