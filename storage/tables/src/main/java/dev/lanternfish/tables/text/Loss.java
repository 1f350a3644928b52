package dev.lanternfish.tables.text;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.regex.Pattern;

/**
 * What becomes of a value that SQL cannot hold. The option {@code lossy} takes the nearest that it
 * can. It is off, since two values may then become one; give it where that does no harm. See
 * journal/reading-files-unchanged.md.
 */
public enum Loss {
  REFUSED,
  ALLOWED;

  public static final String OPTION = "lossy";

  private static final String REMEDY =
      "lossy => true, or lossy = true on an external table or a catalog,";
  private static final Pattern UNSTORABLE = Pattern.compile("[\\x00\\p{Cs}]");
  private static final int NANOS_IN_MICRO = 1_000;

  public static Loss of(TextOptions options) {
    return options.flag(OPTION, false) ? ALLOWED : REFUSED;
  }

  /** With U+FFFD for each zero, and for each half of a surrogate pair that stands alone. */
  public String text(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) == 0 || Character.isSurrogate(text.charAt(i))) {
        return UNSTORABLE.matcher(text).replaceAll(_ -> replacement());
      }
    }
    return text;
  }

  private String replacement() {
    if (this == REFUSED) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "text cannot hold a zero or half of a character; " + REMEDY + " reads it as U+FFFD");
    }
    return "\uFFFD";
  }

  public long micros(long nanos) {
    if (nanos % NANOS_IN_MICRO != 0) {
      cutNanoseconds();
    }
    return Math.floorDiv(nanos, NANOS_IN_MICRO);
  }

  /** To be called before a time loses digits that are not zero. */
  public void cutNanoseconds() {
    if (this == REFUSED) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "a time cannot hold nanoseconds; " + REMEDY + " cuts it to microseconds");
    }
  }
}
