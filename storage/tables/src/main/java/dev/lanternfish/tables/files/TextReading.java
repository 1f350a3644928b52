package dev.lanternfish.tables.files;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSource;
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
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Turns the text of a scan's files into pages. */
record TextReading(Scan scan, TextOptions options) {
  static final String FIRST_WIDTH = "columns of the first file";

  /** All of a file, which may be packed. It closes the input. */
  PageSource whole(ScanSource.File file, InputStream input) {
    return new PageSource() {
      private @Nullable Iterator<Unpacking.Part> parts;
      private @Nullable LinePages pages;
      private String partName = "";
      private @Nullable InputStream partText;

      @Override
      public @Nullable SourcePage next() {
        for (; ; pages = null) {
          if (pages == null && !naming(file, "", () -> parts().hasNext())) {
            return null;
          }
          Unpacking.Part part = pages == null ? parts().next() : null;
          if (part != null) {
            IOUtils.closeQuietly(partText);
            partText = part.text();
            partName = part.name();
          }
          Optional<SourcePage> page =
              naming(
                  file,
                  partName,
                  () -> {
                    pages =
                        part == null
                            ? requireNonNull(pages)
                            : pages(file, parse(part.text()), null);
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
        IOUtils.closeQuietly(partText, input);
      }
    };
  }

  /** If {@code top} is not null, its first values settle how dates and numbers are written. */
  LinePages pages(ScanSource.File stored, TextFile file, @Nullable TextFile top) {
    List<Column> columns = FileNaming.written(source());
    Map<Integer, Object> defaults = new HashMap<>();
    PathColumns.values(scan, stored, i -> file.mayLack(columns.get(i).name()))
        .forEach((position, constant) -> defaults.compute(position, (_, _) -> constant.value()));
    Lookahead sampled = new Lookahead(lines(stored, top == null ? file : top));
    return new LinePages(
            top == null ? sampled : lines(stored, file),
            sampled.sample(),
            TableColumn.of(source().columns()),
            scan.columns(),
            file.options(),
            FieldParser.Types.GUESSED,
            RejectedRows.none())
        .withDefaults(defaults)
        .guardingCasts(position -> castsOf(source(), position));
  }

  /** What the statement casts a column of unsure text to. */
  static Set<Category> castsOf(ScanSource.Files source, int position) {
    return Maps.filterValues(
            Map.of(Category.DATETIME, Note.CAST_TO_DATE, Category.NUMBER, Note.CAST_TO_NUMBER),
            note -> source.has(note, source.columns().get(position)))
        .keySet();
  }

  private Lines lines(ScanSource.File stored, TextFile file) {
    List<Column> columns = FileNaming.written(source());
    int own = PathColumns.ownColumns(source());
    List<Column> ofFirstFile =
        columns.subList(0, (int) Math.min(own, options.count(FIRST_WIDTH, 0)));
    Lines lines =
        file.lines(
            new TextFile.Wanted(
                columns.subList(0, own),
                scan.columns().stream().filter(i -> i >= 0 && i < own).toList(),
                Lists.transform(ofFirstFile, Column::name),
                new ExpectedColumns(scan, stored)));
    return own == columns.size()
        ? lines
        : () -> lines.next() instanceof Line line ? line.paddedTo(columns.size()) : null;
  }

  TextFile parse(InputStream input) {
    return TextFile.of(source().format(), input, options);
  }

  private ScanSource.Files source() {
    return (ScanSource.Files) scan.source();
  }

  static <T> T naming(ScanSource.File file, String part, Supplier<T> read) {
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
