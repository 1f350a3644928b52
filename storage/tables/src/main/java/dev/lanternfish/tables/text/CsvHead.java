package dev.lanternfish.tables.text;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.IOUtils;

/**
 * The start of a CSV file, and what it shows of how the file was written.
 *
 * @param marked whether a byte-order mark came before it
 */
record CsvHead(String text, char quote, boolean marked) {
  static final int CHARACTERS = 64 << 10;

  static CsvHead peek(PushbackReader file, char quote, boolean marked) {
    try {
      char[] head = new char[CHARACTERS];
      int length = IOUtils.read(file, head);
      file.unread(head, 0, length);
      return new CsvHead(new String(head, 0, length), quote, marked);
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }

  /** Without the last record, if that may be cut off. A first one stays, as it is all there is. */
  CsvHead wholeRecords() {
    int end = 0;
    boolean quoted = false;
    for (int i = 0; i < text.length(); i++) {
      quoted ^= text.charAt(i) == quote;
      end = !quoted && (text.charAt(i) == '\n' || text.charAt(i) == '\r') ? i + 1 : end;
    }
    return text.length() < CHARACTERS || end == 0
        ? this
        : new CsvHead(text.substring(0, end), quote, marked);
  }

  /** The first line ends at the first line break outside quotes. */
  boolean firstLineEndsWith(String ending) {
    int end = 0;
    for (boolean quoted = false;
        end < text.length() && (quoted || "\r\n".indexOf(text.charAt(end)) < 0);
        end++) {
      quoted ^= text.charAt(end) == quote;
    }
    return text.startsWith(ending, end);
  }

  /**
   * Whether a space follows every delimiter. Text may really start with one, so a column's name, a
   * number or a date must show it too.
   */
  boolean isPadded(char delimiter, boolean hasHeader) {
    List<String> fields =
        parse(delimiter, (_, _, field, quoted) -> quoted || field.isEmpty() ? null : field)
            .lines()
            .stream()
            .flatMap(line -> line.fields().stream().skip(1))
            .filter(Objects::nonNull)
            .toList();
    return fields.stream().allMatch(field -> field.startsWith(" "))
        && fields.stream()
            .anyMatch(field -> hasHeader || !TypeGuess.ofField(field).equals(SqlType.TEXT));
  }

  /** Records up to the first that is malformed, if there is one. */
  record Parsed(List<Line> lines, boolean complete) {}

  Parsed parse(char delimiter, CsvLines.Meaning meaning) {
    List<Line> found = new ArrayList<>();
    try {
      Lines lines =
          new CsvLines(new PushbackReader(new StringReader(text)), this, delimiter, meaning);
      for (Line line = lines.next(); line != null; line = lines.next()) {
        found.add(line);
      }
      return new Parsed(found, true);
    } catch (SqlException e) {
      // The head is cut off, or this delimiter is wrong. The lines before that still count.
      return new Parsed(found, false);
    }
  }
}
