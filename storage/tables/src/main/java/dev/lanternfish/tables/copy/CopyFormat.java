package dev.lanternfish.tables.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.text.EscapedLines;
import dev.lanternfish.tables.text.FieldParser;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.LinePages;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.Lookahead;
import dev.lanternfish.tables.text.RejectedRows;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.unpack.Unpacking;
import io.trino.spi.connector.SourcePage;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The text and csv formats of COPY. What PostgreSQL loads gives the same rows here, or an error
 * where its reading is likely a mistake. Some files that it refuses load too.
 */
public final class CopyFormat {
  private final TextOptions options;
  private final boolean csv;
  private final RejectedRows rejected;

  private CopyFormat(TextOptions options, boolean csv) {
    this.options = options;
    this.csv = csv;
    this.rejected = RejectedRows.of(options);
  }

  /**
   * Checks COPY's options, whose names are in lower case. A bare option's value is "true".
   *
   * <p>{@code header}, {@code empty_rows} and {@code spaces} read past a line of names, a
   * spreadsheet's empty rows and spaces after delimiters. They are off, since each of those can be
   * data. Give them for a file that has such layout. They gain no speed that was measured, and have
   * no journal entry.
   */
  public static CopyFormat of(Map<String, String> values, ZoneId zone) {
    TextOptions options = new TextOptions(values, zone);
    refuse(options, "COPY", "default");
    CopyFormat format =
        switch (options.text("format", "text").toLowerCase(Locale.ROOT)) {
          case "text" -> new CopyFormat(allowing(options), false);
          case "csv" ->
              new CopyFormat(
                  allowing(
                      options,
                      "footer",
                      "sheet",
                      "lossy",
                      "quote",
                      "escape",
                      "force_quote",
                      "force_null",
                      "force_not_null",
                      "empty_rows",
                      "spaces"),
                  true);
          case "binary" -> throw SqlException.unsupported("COPY's binary format");
          default ->
              throw TextOptions.invalid("format", "must be text, csv, json, binary or parquet");
        };
    format.check();
    return format;
  }

  private static TextOptions allowing(TextOptions options, String... own) {
    return options.allowing(
        ObjectArrays.concat(
            new String[] {
              "format",
              "delimiter",
              "null",
              "header",
              "encoding",
              "freeze",
              "date_order",
              "repeated_header",
              "decimal",
              "on_error",
              "reject_limit",
              "log_verbosity"
            },
            own,
            String.class));
  }

  private void check() {
    String reserved = nullText() + (csv ? quote() : "\\.abcdefghijklmnopqrstuvwxyz0123456789");
    if (reserved.indexOf(delimiter()) >= 0) {
      throw TextOptions.invalid(
          "delimiter", "cannot be told from the quote, an escape or the text of NULL");
    }
    options.skips("empty_rows");
    options.skips("spaces");
    options.skips("repeated_header");
    options.charset();
    hasHeader();
  }

  /** Reads lazily, and leaves the input open. An error names the line, the column and the cause. */
  public PageSource reader(InputStream input, List<TableColumn> targets) {
    refuse(options, "COPY FROM", "force_quote");
    return new PageSource() {
      private InputStream text = InputStream.nullInputStream();
      private final Supplier<LinePages> pages =
          Suppliers.memoize(
              () -> {
                text = Unpacking.only(input, options);
                return pages(text, targets);
              });

      @Override
      public @Nullable SourcePage next() {
        return pages.get().next();
      }

      @Override
      public void close() {
        IOUtils.closeQuietly(text);
      }
    };
  }

  /** The rows that the reader has left out under ON_ERROR. */
  public RejectedRows rejected() {
    return rejected;
  }

  public CopyWriter writer(List<Column> columns) {
    if (options.character("quote", '"') != options.character("escape", quote())) {
      throw SqlException.unsupported("COPY TO with an escape other than the quote");
    }
    if (!options.charset().equals(UTF_8)) {
      throw SqlException.unsupported("COPY TO in an encoding other than UTF8");
    }
    refuse(
        options,
        "COPY TO",
        "force_null",
        "force_not_null",
        "date_order",
        "empty_rows",
        "repeated_header",
        "lossy",
        "spaces",
        "decimal",
        "footer",
        "sheet",
        "on_error");
    if (mustMatchHeader()) {
      throw SqlException.unsupported("HEADER MATCH in COPY TO");
    }
    return new CopyWriter(this, columns, options.zone());
  }

  private static void refuse(TextOptions options, String command, String... names) {
    for (String name : names) {
      if (options.has(name)) {
        throw SqlException.unsupported("the option " + name + " in " + command);
      }
    }
  }

  private LinePages pages(InputStream input, List<TableColumn> targets) {
    List<Column> columns = targets.stream().map(TableColumn::column).toList();
    Lines lines =
        csv
            ? new CopyCsv(input, options, this, columns)
            : new EscapedLines(
                options.decode(input, startsWithText(columns)), delimiter(), nullText());
    TextOptions settled = lines instanceof CopyCsv found ? found.settle(options) : options;
    if (hasHeader()) {
      lines = CopyHeader.skip(new Lookahead(lines), columns, mustMatchHeader(), options);
    }
    // Where a row has one column, an empty line is a row.
    if (columns.size() > 1) {
      lines = lines.without(line -> line.isBlank() || isSkipped(line));
      lines = csv ? lines.withoutFooter(options) : lines;
    }
    Lookahead sampled = new Lookahead(lines);
    return new LinePages(
        sampled,
        sampled.sample(),
        targets,
        IntStream.range(0, columns.size()).boxed().toList(),
        settled,
        FieldParser.Types.DECLARED,
        rejected);
  }

  /** Then U+FEFF at the start may be data, as it is to PostgreSQL. Elsewhere it is only a mark. */
  private boolean startsWithText(List<Column> columns) {
    return !hasHeader()
        && !columns.isEmpty()
        && Category.of(columns.getFirst().type()) == Category.STRING;
  }

  /** Delimiters alone are a row of NULLs to PostgreSQL, and an empty row to a spreadsheet. */
  private boolean isSkipped(Line line) {
    if (!csv
        || !nullText().isEmpty()
        || line.fields().getFirst() != null
        || line.fields().stream().anyMatch(Objects::nonNull)) {
      return false;
    }
    if (hasHeader() && !options.has("empty_rows")) {
      throw line.mayBeNulls();
    }

    return options.skips("empty_rows");
  }

  boolean isCsv() {
    return csv;
  }

  char delimiter() {
    return options.character("delimiter", csv ? ',' : '\t');
  }

  char quote() {
    return options.quote();
  }

  String nullText() {
    return options.text("null", csv ? "" : "\\N");
  }

  boolean hasHeader() {
    return mustMatchHeader() || options.flag("header", false);
  }

  private boolean mustMatchHeader() {
    return options.text("header", "").equalsIgnoreCase("match");
  }

  /** The positions of the columns that an option lists. */
  Set<Integer> listed(String option, List<Column> columns) {
    return options.listed(option, Lists.transform(columns, Column::name));
  }
}
