package dev.lanternfish.tables.text;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.StringReader;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Prepares text so that FastCSV cannot lose rows of it, using halves of surrogate pairs, which no
 * decoder produces, as marks.
 *
 * <p>FastCSV lets the end of the input close a quote, which would turn the rest of a damaged file
 * into one value; so the input gets {@link #END} as its last line. And after a carriage return in a
 * quoted field it takes the line feed that ends the record for half of a CRLF, and drops the
 * record; so a carriage return that no line feed follows is hidden.
 */
final class GuardedCsv extends Reader {
  static final String END = "\uDFFF";
  private static final char HIDDEN_RETURN = '\uDBFF';
  private static final Pattern HIDDEN_RETURNS = Pattern.compile("\\x{DBFF}");

  private final PushbackReader text;
  private final char lineEnd;
  private @Nullable Reader ending;
  private char last;

  /** Lines end in a carriage return alone if the text's head has those and no line feed. */
  GuardedCsv(PushbackReader text, String head) {
    this.text = text;
    lineEnd = head.contains("\r") && !head.contains("\n") ? '\r' : '\n';
    last = lineEnd;
  }

  /** A field as the file has it. */
  static String restore(String field, boolean quoted, long line, int index) {
    if (quoted
        && field.endsWith(END)
        && !Character.isHighSurrogate(field.charAt(Math.max(0, field.length() - 2)))) {
      throw Line.malformed(line, "the quote that opens field " + (index + 1) + " is never closed");
    }
    if (field.indexOf(HIDDEN_RETURN) < 0) {
      return field;
    }
    String restored = HIDDEN_RETURNS.matcher(field).replaceAll("\r");
    if (!quoted && restored.contains("\r")) {
      throw Line.malformed(line, "field " + (index + 1) + " has a carriage return but no quotes");
    }
    return restored;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = ending == null ? text.read(buffer, offset, length) : -1;
    if (count < 0) {
      if (ending == null) {
        ending = new StringReader(last == lineEnd ? END : lineEnd + END);
      }
      return ending.read(buffer, offset, length);
    }
    int end = offset + count;
    for (int i = offset; i < end; i++) {
      if (lineEnd == '\r' && buffer[i] == '\n') {
        throw new SqlException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "the first lines end in a carriage return, but later ones have line feeds");
      }
      if (buffer[i] == '\r' && lineEnd == '\n' && (i + 1 < end ? buffer[i + 1] : peek()) != '\n') {
        buffer[i] = HIDDEN_RETURN;
      }
    }
    last = count > 0 ? buffer[end - 1] : last;
    return count;
  }

  private int peek() throws IOException {
    int next = text.read();
    if (next >= 0) {
      text.unread(next);
    }
    return next;
  }

  @Override
  public void close() {}
}
