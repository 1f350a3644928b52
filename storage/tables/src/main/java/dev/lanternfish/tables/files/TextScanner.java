package dev.lanternfish.tables.files;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.PageSource;
import dev.lanternfish.tables.Scanner;
import dev.lanternfish.tables.Split;
import dev.lanternfish.tables.TableColumn;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.text.LinePages;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import io.trino.spi.connector.SourcePage;
import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Scans of read_csv and read_json. A file is one split, since only a reader that started at the top
 * can tell a line break from a quoted one.
 */
public final class TextScanner implements Scanner {
  private static final String ZONE = "time zone";
  private static final long SAMPLE_ROWS = 10_000;
  private static final int GUESSED_ROW_BYTES = 200;

  private final Locations locations;

  public TextScanner(Locations locations) {
    this.locations = locations;
  }

  /** Finds the files, and their columns from the first rows. */
  public ScanSource.Files describe(ScanSource.Format format, String path, TextOptions given) {
    TextOptions options =
        format == ScanSource.Format.CSV
            ? given.allowing(
                "header",
                "delimiter",
                "quote",
                "null",
                "skip",
                "spaces",
                "encoding",
                "date_order",
                "text_columns",
                "sample_rows")
            : given.allowing("encoding", "date_order", "text_columns", "sample_rows");
    List<ScanSource.File> files = locations.resolve(path).expand();
    Map<String, TypeGuess> guesses = new LinkedHashMap<>();
    long rows = Math.max(1, options.count("sample_rows", SAMPLE_ROWS));
    for (Iterator<ScanSource.File> remaining = files.iterator();
        remaining.hasNext() && rows > 0; ) {
      ScanSource.File file = remaining.next();
      long wanted = rows;
      InputStream input = stream(file);
      try {
        rows -= naming(file, () -> parse(format, input, options).sample(guesses, wanted));
      } finally {
        IOUtils.closeQuietly(input);
      }
    }
    if (guesses.isEmpty()) {
      throw new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "\"" + path + "\" has no columns");
    }
    Set<Integer> asText = options.listed("text_columns", List.copyOf(guesses.keySet()));
    List<Column> columns = new ArrayList<>();
    guesses.forEach(
        (name, guess) ->
            columns.add(
                new Column(name, asText.contains(columns.size()) ? SqlType.TEXT : guess.type())));
    Map<String, String> values = new HashMap<>(options.values());
    values.put(ZONE, options.zone().getId());
    return new ScanSource.Files(path, columns, format, files, values);
  }

  @Override
  public List<Split> splits(Scan scan) {
    return ((ScanSource.Files) scan.source())
        .files().stream()
            .map(file -> Split.whole(file, 1 + file.bytes() / GUESSED_ROW_BYTES))
            .toList();
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    return new TableStatistics(splits(scan).stream().mapToLong(Split::rows).sum(), Map.of());
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    ScanSource.Files source = (ScanSource.Files) scan.source();
    TextOptions options = new TextOptions(source.options(), ZoneId.of(source.options().get(ZONE)));
    InputStream input = stream(split.file());
    return new PageSource() {
      private @Nullable LinePages pages;

      @Override
      public @Nullable SourcePage next() {
        return naming(split.file(), () -> Optional.ofNullable(pages().next())).orElse(null);
      }

      private LinePages pages() {
        if (pages == null) {
          Lines lines = parse(source.format(), input, options).lines(source.columns());
          pages = new LinePages(lines, TableColumn.of(source.columns()), scan.columns(), options);
        }
        return pages;
      }

      @Override
      public void close() {
        IOUtils.closeQuietly(input);
      }
    };
  }

  private static TextFile parse(ScanSource.Format format, InputStream input, TextOptions options) {
    return format == ScanSource.Format.CSV
        ? new CsvFile(input, options)
        : new JsonFile(input, options);
  }

  private InputStream stream(ScanSource.File file) {
    InputStream input = locations.resolve(file.uri()).stream(file.bytes());
    try {
      return file.uri().endsWith(".gz") ? new GZIPInputStream(input) : input;
    } catch (IOException e) {
      IOUtils.closeQuietly(input);
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "\"" + file.uri() + "\" is not a gzip file", e);
    }
  }

  private static <T> T naming(ScanSource.File file, Supplier<T> read) {
    try {
      return read.get();
    } catch (StoreException e) {
      throw e;
    } catch (SqlException e) {
      String advice =
          e.state() == SqlState.INVALID_TEXT_REPRESENTATION
                  || e.state() == SqlState.INVALID_DATETIME_FORMAT
              ? "; to read a column as it is written, name it in text_columns"
              : "";
      throw new SqlException(e.state(), "\"" + file.uri() + "\", " + e.getMessage() + advice, e);
    }
  }
}
