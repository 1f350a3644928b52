package dev.lanternfish.tables.files;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.text.TextOptions;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Scans a source's files as one row each, with the columns that their paths give. It opens none. A
 * load chooses its files by a query of these rows.
 */
public final class FileListing implements Scanner {
  /** No file's column has capitals. */
  static final Column URI = new Column("URI of the file", SqlType.TEXT);

  private static final String LISTED = "one row for each file";
  private static final String FORMER_FOLDER = "only loaded files have the folder ";

  /** The source's columns, and then the URI of each row's file. */
  public static ScanSource.Files withUris(ScanSource.Files source) {
    return source
        .withColumns(Stream.concat(source.columns().stream(), Stream.of(URI)).toList())
        .withOption(Note.IN_PATH.key(URI), "");
  }

  /** The same columns in a source for this scanner. */
  public static ScanSource.Files of(ScanSource.Files source) {
    return withUris(source).withOption(LISTED, "");
  }

  public static boolean isListing(ScanSource.Files source) {
    return source.options().containsKey(LISTED);
  }

  /**
   * The positions of the columns that the paths give, even if the files repeat them. A folder such
   * as {@code day=unknown} among dates does not change that, and is NULL in the listing.
   */
  public static Set<Integer> pathColumns(ScanSource.Files source) {
    TextOptions options = FileColumns.options(source);
    Map<String, Set<String>> folders =
        PathColumns.ofFolders(source.name(), source.files(), options);
    List<Column> written = FileNaming.written(source);
    KnownColumns known = KnownColumns.before(source).orElse(KnownColumns.NONE);
    return IntStream.range(0, written.size())
        .filter(
            i ->
                source.has(Note.IN_PATH, source.columns().get(i))
                    || source.options().containsKey(FORMER_FOLDER + written.get(i).name())
                    || (folders.get(written.get(i).name()) instanceof Set<String> values
                        && (known.get(source.columns().get(i).name()).inPath()
                            || PathColumns.mayGive(written.get(i), values, options))))
        .boxed()
        .collect(toSet());
  }

  /**
   * Notes the files' own columns that are folders only for the loaded files of the same path. A
   * condition on one is meant to choose files, and must not drop the new ones' rows instead.
   *
   * @param matched a file from each folder that the path matches
   */
  public static ScanSource.Files notingFormerFolders(
      ScanSource.Files source, List<ScanSource.File> matched) {
    List<Column> written = FileNaming.written(source);
    ScanSource.Files noted = source;
    for (int i : Sets.difference(pathColumns(source.withFiles(matched)), pathColumns(source))) {
      noted = noted.withOption(FORMER_FOLDER + written.get(i).name(), "");
    }
    return noted;
  }

  /** Checks a column for which a file's path gives no value. */
  private static void requireChoosable(
      ScanSource.Files source, int position, ScanSource.File file) {
    PathColumns.requireNotHidden(source, position, file);
    String name = FileNaming.written(source).get(position).name();
    if (source.options().containsKey(FORMER_FOLDER + name)) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the condition on \"%s\" chooses files by their folders, and \"%s\" is in no such folder; move it into one that starts with %s=, or load it by a path without those folders"
              .formatted(name, file.uri(), name));
    }
  }

  @Override
  public List<Split> splits(Scan scan) {
    return files(scan).stream().map(file -> new Split(file, 0, 0, 1, List.of())).toList();
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    return new TableStatistics(files(scan).size(), Map.of());
  }

  private static List<ScanSource.File> files(Scan scan) {
    return ((ScanSource.Files) scan.source()).files();
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    Map<Integer, Channel.Constant> values = PathColumns.values(scan, split.file(), _ -> true);
    scan.columns().stream()
        .filter(i -> i >= 0 && !values.containsKey(i))
        .forEach(i -> requireChoosable((ScanSource.Files) scan.source(), i, split.file()));
    List<@Nullable Object> row = new ArrayList<>();
    scan.columns()
        .forEach(
            i -> row.add(values.get(i) instanceof Channel.Constant given ? given.value() : null));
    Iterator<Page> pages = List.of(Values.page(scan.types(), List.of(row))).iterator();
    return new PageSource() {
      @Override
      public @Nullable SourcePage next() {
        return pages.hasNext() ? SourcePage.create(pages.next()) : null;
      }

      @Override
      public void close() {}
    };
  }
}
