package dev.lanternfish.tables.copy;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.tables.text.CsvLines;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.TextOptions;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** CSV with COPY's rules for NULL and for the end-of-data marker. */
final class CopyCsv implements Lines {
  static final String END_OF_DATA = "\\.";

  /** The types in which PostgreSQL would store a leading space. */
  private static final Set<Category> KEEP_SPACES = Set.of(Category.STRING, Category.OTHER);

  private final String nullText;
  private final char quote;
  private final Set<Integer> forceNull;
  private final Set<Integer> forceNotNull;
  private final CsvLines lines;
  private long endMarkerLine;
  private boolean ended;

  CopyCsv(InputStream input, TextOptions options, CopyFormat format, List<Column> columns) {
    nullText = format.nullText();
    quote = format.quote();
    forceNull = format.listed("force_null", columns);
    forceNotNull = format.listed("force_not_null", columns);
    int count = columns.size();
    // A header shows whether each line ends with a delimiter.
    int spare = format.hasHeader() && count > 1 ? 1 : 0;
    var expected =
        new CsvLines.Expected(
            format.hasHeader(),
            width -> width == count || width == count + spare,
            index ->
                index >= count || !KEEP_SPACES.contains(Category.of(columns.get(index).type())));
    lines = CsvLines.open(input, options, expected, this::meaning);
  }

  TextOptions settle(TextOptions options) {
    return lines.settle(options);
  }

  private @Nullable String meaning(long line, int index, String text, boolean quoted) {
    if (!quoted && text.indexOf(quote) >= 0) {
      // PostgreSQL would start quoting here, and drop the quote.
      throw Line.malformed(
          line,
          "field "
              + (index + 1)
              + " has a quote but does not start with one; quote the field and write its quotes twice");
    }
    if (!quoted && index == 0 && text.equals(END_OF_DATA)) {
      endMarkerLine = line;
    }
    return text.equals(nullText)
            && (quoted ? forceNull.contains(index) : !forceNotNull.contains(index))
        ? null
        : text;
  }

  @Override
  public @Nullable Line next() {
    Line line = ended ? null : lines.next();
    ended = line == null || (line.number() == endMarkerLine && line.fields().size() == 1);
    return ended ? null : line;
  }
}
