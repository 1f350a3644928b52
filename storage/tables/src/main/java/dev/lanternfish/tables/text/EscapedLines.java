package dev.lanternfish.tables.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records in COPY's text format, where a backslash escapes and nothing is quoted. */
public final class EscapedLines implements Lines {
  /** The control characters that have a letter, and those letters. */
  public static final String CONTROLS = "\b\f\n\r\t\013";

  public static final String LETTERS = "bfnrtv";

  private final Reader text;
  private final char[] buffer = new char[64 << 10];
  private final char delimiter;
  private final String nullText;
  private long number;
  private boolean ended;
  private int position;
  private int filled;

  /** Whether lines end with a carriage return alone, once the first has shown it. */
  private @Nullable Boolean returnsAlone;

  public EscapedLines(Reader text, char delimiter, String nullText) {
    this.text = text;
    this.delimiter = delimiter;
    this.nullText = nullText;
  }

  @Override
  public @Nullable Line next() {
    long first = number + 1;
    String line = ended ? null : readRecord();
    if (line == null || line.equals("\\.")) {
      ended = true;
      return null;
    }
    List<@Nullable String> fields = new ArrayList<>();
    for (int start = 0; start <= line.length(); ) {
      int end = line.indexOf(delimiter, start);
      while (end >= 0 && isEscaped(line, end)) {
        end = line.indexOf(delimiter, end + 1);
      }
      String field = line.substring(start, end < 0 ? line.length() : end);
      fields.add(field.equals(nullText) ? null : field.indexOf('\\') < 0 ? field : unescape(field));
      start += field.length() + 1;
    }
    return new Line(first, fields);
  }

  private @Nullable String readRecord() {
    number++;
    StringBuilder record = new StringBuilder();
    while (peek() >= 0) {
      int start = position;
      while (position < filled && buffer[position] != '\n' && buffer[position] != '\r') {
        position++;
      }
      if (record.append(buffer, start, position - start).length() > CsvLines.MAX_LINE_CHARACTERS) {
        throw CsvLines.tooLong(number);
      }
      if (position < filled && endsRecord(record)) {
        return record.toString();
      }
    }
    return record.isEmpty() ? null : record.toString();
  }

  /** Takes a line break, which is part of the record if it is escaped. */
  private boolean endsRecord(StringBuilder record) {
    boolean alone = buffer[position++] == '\r';
    if (alone && peek() == '\n') {
      position++;
      alone = false;
    }
    if (isEscaped(record, record.length())) {
      record.append(alone ? '\r' : '\n');
      number++;
      return false;
    }
    if (returnsAlone != null && returnsAlone != alone) {
      throw Line.malformed(
          number, "a line break unlike the first line's; within a value, write it as \\r or \\n");
    }
    returnsAlone = alone;
    return true;
  }

  private int peek() {
    try {
      if (position == filled) {
        position = 0;
        filled = Math.max(0, text.read(buffer));
      }
      return position < filled ? buffer[position] : -1;
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }

  private static boolean isEscaped(CharSequence line, int position) {
    int start = position;
    while (start > 0 && line.charAt(start - 1) == '\\') {
      start--;
    }
    return (position - start) % 2 == 1;
  }

  /** Works on bytes, since several octal or hex escapes may make up one character. */
  private static String unescape(String field) {
    byte[] bytes = field.getBytes(UTF_8);
    int length = 0;
    for (int i = 0; i < bytes.length; ) {
      int value = bytes[i++];
      if (value == '\\' && i < bytes.length) {
        boolean hex =
            bytes[i] == 'x' && i + 1 < bytes.length && Character.digit(bytes[i + 1], 16) >= 0;
        if (hex || Character.digit(bytes[i], 8) >= 0) {
          int radix = hex ? 16 : 8;
          int end = Math.min(i + 3, bytes.length);
          value = 0;
          for (i += hex ? 1 : 0; i < end && Character.digit(bytes[i], radix) >= 0; i++) {
            value = value * radix + Character.digit(bytes[i], radix);
          }
        } else {
          int letter = LETTERS.indexOf(bytes[i]);
          value = letter < 0 ? bytes[i] : CONTROLS.charAt(letter);
          i++;
        }
      }
      bytes[length++] = (byte) value;
    }
    return Utf8.isWellFormed(bytes, 0, length)
        ? new String(bytes, 0, length, UTF_8)
        : String.valueOf(TextOptions.UNDECODABLE);
  }
}
