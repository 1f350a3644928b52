package dev.lanternfish.tables.copy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.Lookahead;
import dev.lanternfish.tables.text.TextOptions;
import java.util.List;

/** Finds the header of a COPY's input, which a title or empty rows may come before. */
final class CopyHeader {
  private CopyHeader() {}

  static Lines skip(Lookahead lines, List<Column> columns, boolean mustMatch, TextOptions options) {
    List<Line> sample = lines.sample();
    if (sample.isEmpty()) {
      return lines;
    }
    List<String> names = columns.stream().map(column -> Line.name(column.name())).toList();
    boolean oneColumn = columns.size() == 1;
    Line written =
        sample.stream()
            .filter(line -> oneColumn || !line.isTitle())
            .findFirst()
            .orElse(sample.getFirst());
    Line header = written.withoutEmptyFieldsAfter(names.size());
    if (!header.names().equals(names)) {
      String expected = String.join(", ", names);
      // psql cuts each line at its first zero byte, so all that is left of UTF-16 is a broken
      // header.
      if (header.names().stream().anyMatch(name -> name.indexOf(TextOptions.UNDECODABLE) >= 0)) {
        throw new SqlException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
            "line "
                + header.number()
                + ": the header is invalid in the file's encoding; name another with the option encoding, such as 'WIN1252'. psql cannot send UTF-16: save such a file as UTF-8");
      }
      if (header.fields().size() == names.size() && header.names().containsAll(names)) {
        throw Line.malformed(
            header.number(),
            "the header has the columns in another order; list them after the table's name: ("
                + String.join(", ", header.names())
                + ")");
      }
      if (mustMatch) {
        throw Line.malformed(header.number(), "the header does not match the columns " + expected);
      }
      if (!written.equals(sample.getFirst())) {
        throw Line.malformed(
            1,
            "this may be the header or a title above it, and line "
                + header.number()
                + " does not name the columns "
                + expected);
      }
    }
    lines.skipThrough(header.number());
    List<String> named = header.names();
    Lines rows = lines.without(line -> line.isHeaderAgain(named, options));
    if (header.equals(written)) {
      return rows;
    }
    // The header ends with a delimiter, so the rows may too.
    return () ->
        rows.next() instanceof Line line ? line.withoutEmptyFieldsAfter(names.size()) : null;
  }
}
