package dev.lanternfish.tables.files;

import static java.util.Objects.requireNonNull;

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
import dev.lanternfish.tables.text.FieldParser;
import dev.lanternfish.tables.text.LinePages;
import dev.lanternfish.tables.text.RejectedRows;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import dev.lanternfish.tables.text.Unpacking;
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
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Scans of read_csv and read_json. A file is one split, since only a reader that started at the top
 * can tell a line break from a quoted one.
 */
public final class TextScanner implements Scanner {
  private static final String ZONE = "time zone";
  private static final String FIRST_WIDTH = "columns of the first file";
  private static final long SAMPLE_ROWS = 10_000;

  /** Beyond the sample, this many files are looked at for columns that were added later. */
  private static final int LATER_FILES = 32;

  private static final int LATER_ROWS = 1_000;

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
                "escape",
                "footer",
                "sheet",
                "decimal",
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
    Map<String, String> values = new HashMap<>(options.values());
    long rows = Math.max(1, options.count("sample_rows", SAMPLE_ROWS));
    int step = Math.ceilDiv(files.size(), LATER_FILES);
    for (int i = 0; i < files.size(); i++) {
      if (rows <= 0 && (files.size() - 1 - i) % step != 0) {
        continue;
      }
      try (InputStream input = stream(files.get(i))) {
        Iterator<Unpacking.Part> parts =
            naming(files.get(i), "", () -> Unpacking.parts(input, options));
        while (naming(files.get(i), "", parts::hasNext)) {
          Unpacking.Part part = parts.next();
          long wanted = rows > 0 ? rows : LATER_ROWS;
          rows -=
              naming(
                  files.get(i),
                  part.name(),
                  () -> parse(format, part.text(), options).sample(guesses, wanted));
          if (!guesses.isEmpty()) {
            values.putIfAbsent(FIRST_WIDTH, String.valueOf(guesses.size()));
          }
        }
      } catch (IOException e) {
        throw TextOptions.unreadable(e);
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
    values.put(ZONE, options.zone().getId());
    return new ScanSource.Files(path, FileNaming.reachable(columns, values), format, files, values);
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
      private @Nullable Iterator<Unpacking.Part> parts;
      private @Nullable LinePages pages;
      private String partName = "";

      @Override
      public @Nullable SourcePage next() {
        for (; ; pages = null) {
          if (pages == null && !naming(split.file(), "", () -> parts().hasNext())) {
            return null;
          }
          Unpacking.Part part = pages == null ? parts().next() : null;
          partName = part == null ? partName : part.name();
          Optional<SourcePage> page =
              naming(
                  split.file(),
                  partName,
                  () -> {
                    pages = part == null ? requireNonNull(pages) : pages(part, scan, options);
                    return Optional.ofNullable(pages.next());
                  });
          if (page.isPresent()) {
            return page.get();
          }
        }
      }

      private Iterator<Unpacking.Part> parts() {
        if (parts == null) {
          parts = Unpacking.parts(input, options);
        }
        return parts;
      }

      @Override
      public void close() {
        IOUtils.closeQuietly(input);
      }
    };
  }

  private static LinePages pages(Unpacking.Part part, Scan scan, TextOptions options) {
    ScanSource.Files source = (ScanSource.Files) scan.source();
    TextFile file = parse(source.format(), part.text(), options);
    return new LinePages(
        file.lines(
            FileNaming.written(source), (int) options.count(FIRST_WIDTH, source.columns().size())),
        TableColumn.of(source.columns()),
        scan.columns(),
        file.options(),
        FieldParser.Types.GUESSED,
        RejectedRows.of(options));
  }

  private static TextFile parse(ScanSource.Format format, InputStream input, TextOptions options) {
    return format == ScanSource.Format.CSV
        ? new CsvFile(input, options)
        : new JsonFile(input, options);
  }

  private InputStream stream(ScanSource.File file) {
    return locations.resolve(file.uri()).stream(file.bytes());
  }

  private static <T> T naming(ScanSource.File file, String part, Supplier<T> read) {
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
      throw new SqlException(
          e.state(),
          "\"" + file.uri() + (part.isEmpty() ? "" : "/" + part) + "\", " + e.getMessage() + advice,
          e);
    }
  }
}
