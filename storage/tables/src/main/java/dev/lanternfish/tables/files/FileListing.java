package dev.lanternfish.tables.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A source's files, for queries that ask which of them a load lets in. */
public final class FileListing {
  /** No file's column has capitals. */
  static final Column TAG = new Column("Tag of the file", SqlType.TEXT);

  private static final String LISTED = "one row for each file";
  private static final String NOT_LOADED = "files that are not loaded";
  private static final String ALL = "all";

  private FileListing() {}

  /** A short name that tells a file from the others of its source. */
  public static String tag(ScanSource.File file) {
    return Hashing.murmur3_128().hashString(file.uri(), UTF_8).toString();
  }

  /** The source's columns, and then the tag of each row's file. */
  public static ScanSource.Files tagged(ScanSource.Files source) {
    return source
        .withColumns(Stream.concat(source.columns().stream(), Stream.of(TAG)).toList())
        .withOption(Note.IN_PATH.key(TAG), "");
  }

  /** The same, but a scan of only what the paths give opens no file, and has one row for each. */
  public static ScanSource.Files of(ScanSource.Files source) {
    return tagged(source).withOption(LISTED, "");
  }

  /** A source of which these files are read but not loaded, so their headers need not fit. */
  public static ScanSource.Files notLoading(ScanSource.Files source, Set<String> tags) {
    return tags.isEmpty()
            || source.format() != ScanSource.Format.CSV
            || Feed.before(source).isEmpty()
        ? source
        : source.withOption(NOT_LOADED, String.join(",", new TreeSet<>(tags)));
  }

  public static ScanSource.Files loadingNone(ScanSource.Files source) {
    return notLoading(source, Set.of(ALL));
  }

  static boolean isLoaded(ScanSource.Files source, ScanSource.File file) {
    String tags = source.options().getOrDefault(NOT_LOADED, "");
    return !tags.equals(ALL) && !tags.contains(tag(file));
  }

  /** The positions of the columns that the paths give, even if the files repeat them. */
  public static Set<Integer> pathColumns(ScanSource.Files source) {
    Set<String> folders =
        PathColumns.ofFolders(source.name(), source.files(), FileColumns.options(source)).keySet();
    List<Column> written = FileNaming.written(source);
    return IntStream.range(0, written.size())
        .filter(
            i ->
                source.has(Note.IN_PATH, source.columns().get(i))
                    || folders.contains(written.get(i).name()))
        .boxed()
        .collect(toSet());
  }

  /** Empty unless the scan is of a listing, and needs nothing from within the files. */
  public static Optional<PageSource> open(Scan scan, Split split) {
    if (!(scan.source() instanceof ScanSource.Files source
        && source.options().containsKey(LISTED)
        && scan.columns().stream()
            .allMatch(i -> source.has(Note.IN_PATH, source.columns().get(i))))) {
      return Optional.empty();
    }
    Map<Integer, Channel.Constant> values = PathColumns.values(scan, split.file(), _ -> true);
    List<@Nullable Object> row = new ArrayList<>();
    scan.columns()
        .forEach(
            i -> row.add(values.get(i) instanceof Channel.Constant given ? given.value() : null));
    Iterator<Page> pages = List.of(Values.page(scan.types(), List.of(row))).iterator();
    return Optional.of(
        new PageSource() {
          @Override
          public @Nullable SourcePage next() {
            return pages.hasNext() ? SourcePage.create(pages.next()) : null;
          }

          @Override
          public void close() {}
        });
  }
}
