package dev.lanternfish.sql.parse;

import java.util.Set;

/**
 * One token, and where it lies in the text.
 *
 * @param text a word in lower case, or a quoted name or string without its quotes and escapes
 */
record Token(Type type, String text, int start, int end) {
  enum Type {
    /** A keyword or an unquoted name. */
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Whether this is that keyword, operator or punctuation mark. */
  boolean is(String expected) {
    return isBare() && text.equals(expected);
  }

  boolean isIn(Set<String> expected) {
    return isBare() && expected.contains(text);
  }

  boolean isWordOrName() {
    return type == Type.WORD || type == Type.QUOTED_NAME;
  }

  private boolean isBare() {
    return type == Type.WORD || type == Type.OPERATOR || type == Type.PUNCTUATION;
  }
}
