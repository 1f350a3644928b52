package dev.lanternfish.tables.text;

import dev.lanternfish.core.LargeStep;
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
 * record; so line breaks of the kind that does not end this file's lines are hidden.
 */
final class GuardedCsv extends Reader {
  static final String END = "\uDFFF";
  private static final char HIDDEN = '\uDBFF';
  private static final Pattern ALL_HIDDEN = Pattern.compile("\\x{DBFF}");

  private final PushbackReader text;
  private final char lineEnd;
  private final char strayBreak;
  private @Nullable Reader ending;
  private char last;
  private final LargeStep record = new LargeStep();
  private long recordCharacters;

  /** The first line shows how the text's lines end. */
  GuardedCsv(PushbackReader text, CsvHead head) {
    boolean doubled = head.firstLineEndsWith("\r\r\n");
    this.text = doubled ? new PushbackReader(new SingleReturns(text)) : text;
    boolean returnsAlone =
        !doubled && head.firstLineEndsWith("\r") && !head.firstLineEndsWith("\r\n");

    lineEnd = returnsAlone ? '\r' : '\n';
    strayBreak = returnsAlone ? '\n' : '\r';
    last = lineEnd;
  }

  boolean endsLinesWithFeed() {
    return lineEnd == '\n';
  }

  /** Whether the input has ended, without a line break. */
  boolean endedInLine() {
    return ending != null && last != lineEnd;
  }

  void endRecord() {
    recordCharacters = 0;
    record.close();
  }

  /** A field as the file has it. */
  String restore(String field, boolean quoted, long line, int index) {
    if (field.endsWith(END) && field.endsWith(lineEnd + END)) {
      throw MalformedFile.at(
          line, "the quote that opens field " + (index + 1) + " is never closed");
    }
    if (field.indexOf(HIDDEN) < 0) {
      return field;
    }
    String restored = ALL_HIDDEN.matcher(field).replaceAll(String.valueOf(strayBreak));
    if (!quoted && restored.indexOf(strayBreak) >= 0) {
      throw MalformedFile.at(
          line,
          "field " + (index + 1) + " has no quotes, but a line break unlike the first line's");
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
    recordCharacters += count;
    record.expect(CsvLines.HEAP_PER_CHARACTER * recordCharacters);
    int end = offset + count;
    for (int i = offset; i < end; i++) {
      if (buffer[i] == strayBreak
          && (strayBreak == '\n' || (i + 1 < end ? buffer[i + 1] : peek()) != '\n')) {
        buffer[i] = HIDDEN;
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
