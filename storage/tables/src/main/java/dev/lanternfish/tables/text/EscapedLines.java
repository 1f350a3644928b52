package dev.lanternfish.tables.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records in COPY's text format, where a backslash escapes and nothing is quoted. */
public final class EscapedLines implements Lines {
  /** The control characters that have a letter, and those letters. */
  public static final String CONTROLS = "\b\f\n\r\t\013";

  public static final String LETTERS = "bfnrtv";

  private final BufferedReader text;
  private final char delimiter;
  private final String nullText;
  private long number;
  private boolean ended;

  public EscapedLines(Reader text, char delimiter, String nullText) {
    this.text = new BufferedReader(new LengthLimited(text), 64 << 10);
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
    String line = readLine();
    if (line == null || !isEscaped(line, line.length())) {
      return line;
    }
    StringBuilder joined = new StringBuilder(line);
    while (isEscaped(joined, joined.length()) && (line = readLine()) != null) {
      if (joined.append('\n').append(line).length() > CsvLines.MAX_LINE_CHARACTERS) {
        throw CsvLines.tooLong(number);
      }
    }
    return joined.toString();
  }

  private @Nullable String readLine() {
    try {
      number++;
      return text.readLine();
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

  /** Stops BufferedReader from gathering a line without end. */
  private final class LengthLimited extends FilterReader {
    private long sinceLineBreak;

    LengthLimited(Reader in) {
      super(in);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = in.read(buffer, offset, length);
      boolean hasBreak =
          count > 0
              && CharBuffer.wrap(buffer, offset, count)
                  .chars()
                  .anyMatch(c -> c == '\n' || c == '\r');
      sinceLineBreak = hasBreak ? 0 : sinceLineBreak + count;
      if (sinceLineBreak > CsvLines.MAX_LINE_CHARACTERS) {
        throw CsvLines.tooLong(number);
      }
      return count;
    }
  }
}
