package dev.lanternfish.tables.text;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.commons.io.IOUtils;

/** The start of a CSV file, and what it shows of how the file was written. */
record CsvHead(String text, char quote) {
  static final int CHARACTERS = 64 << 10;
  private static final String DELIMITERS = ",;\t|";

  static CsvHead peek(PushbackReader file, char quote) {
    try {
      char[] head = new char[CHARACTERS];
      int length = IOUtils.read(file, head);
      file.unread(head, 0, length);
      return new CsvHead(new String(head, 0, length), quote);
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }

  /** The usual delimiter that gives most lines one of these widths, and a comma among equals. */
  char delimiter(IntPredicate widths) {
    char delimiter = ',';
    int best = 0;
    for (char candidate : DELIMITERS.replace(String.valueOf(quote), "").toCharArray()) {
      int fitting = linesOfOneWidth(candidate, widths);
      if (fitting > best) {
        best = fitting;
        delimiter = candidate;
      }
    }
    return delimiter;
  }

  /**
   * Whether a space follows every delimiter. Text may really start with one, so a column's name, a
   * number or a date must show it too.
   */
  boolean isPadded(char delimiter, boolean hasHeader) {
    List<String> fields =
        lines(delimiter, (_, _, field, quoted) -> quoted || field.isEmpty() ? null : field).stream()
            .flatMap(line -> line.fields().stream().skip(1))
            .filter(Objects::nonNull)
            .toList();
    return fields.stream().allMatch(field -> field.startsWith(" "))
        && fields.stream()
            .anyMatch(field -> hasHeader || !TypeGuess.ofField(field).equals(SqlType.TEXT));
  }

  private int linesOfOneWidth(char delimiter, IntPredicate widths) {
    Multiset<Integer> seen = HashMultiset.create();
    lines(delimiter, (_, _, field, _) -> field).stream()
        .filter(line -> !line.isBlank())
        .forEach(line -> seen.add(line.fields().size()));
    int most =
        seen.elementSet().stream().filter(widths::test).mapToInt(seen::count).max().orElse(0);
    // A comma is taken on any evidence, and another character only if it parts most lines.
    return delimiter == ',' || 2 * most >= seen.size() ? most : 0;
  }

  private List<Line> lines(char delimiter, CsvLines.Meaning meaning) {
    List<Line> found = new ArrayList<>();
    try {
      Lines lines =
          new CsvLines(new PushbackReader(new StringReader(text)), this, delimiter, meaning);
      for (Line line = lines.next(); line != null; line = lines.next()) {
        found.add(line);
      }
    } catch (SqlException e) {
      // The head is cut off, or this delimiter is wrong. The lines before that still count.
    }
    return found;
  }
}
