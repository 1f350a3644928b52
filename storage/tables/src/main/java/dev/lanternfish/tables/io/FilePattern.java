package dev.lanternfish.tables.io;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A path that stands for several files: {@code *} and {@code ?} match within a name, {@code **}
 * across folders, and a folder all files below it.
 */
record FilePattern(ObjectStore store, String key) {

  private static final Map<String, String> TABLE_LOGS =
      Map.of("_delta_log/", "Delta", ".hoodie/", "Hudi");

  /** Hudi puts this in each partition's folder, at times with an ending such as .parquet. */
  private static final String HUDI_PARTITION = ".hoodie_partition_metadata";

  /** As for Spark, an underscore does not hide a partition's folder. Hadoop marks its uploads. */
  private static final Pattern HIDDEN =
      Pattern.compile("(?:^|/)(?:\\.|_(?![^/]*=[^/]*/))|\\._COPYING_$");

  /** A folder such as day=1, or one of a date's parts, as Hudi names them. */
  private static final Pattern LAST_PARTITION =
      Pattern.compile("(?<=^|/)(?:[^/]*=[^/]*|[\\d-]+)/$");

  private static final Pattern DATA_FOLDER = Pattern.compile("(?<=^|/)data/");
  private static final Pattern ICEBERG_METADATA =
      Pattern.compile("((?:.*/)?)metadata/[^/]+\\.metadata\\.json(?:\\.gz)?", Pattern.DOTALL);

  /**
   * Skips empty files, names that start with a dot or an underscore, as Spark's markers do, and the
   * files that those markers show not to be committed.
   */
  List<ObjectStore.Listed> matches() {
    String glob = glob();
    String prefix = glob.replaceFirst("(?s)[*?].*", "");
    String folder = prefix.substring(0, prefix.lastIndexOf('/') + 1);
    Pattern pattern = regex(glob);
    List<ObjectStore.Listed> listed = store.list(prefix);
    List<ObjectStore.Listed> matches =
        listed.stream()
            .filter(found -> found.size() > 0 && pattern.matcher(found.key()).matches())
            .filter(found -> !HIDDEN.matcher(found.key().substring(folder.length())).find())
            .toList();
    TABLE_LOGS.forEach(
        (log, format) -> {
          if (anyLiesBelow(matches, foldersWith(log, listed, folder)) || liesInTable(folder, log)) {
            throw inTable(format);
          }
        });
    if (anyLiesBelow(matches, foldersWith(HUDI_PARTITION, listed, folder))
        || (!prefix.equals(folder) && exists(folder + HUDI_PARTITION))) {
      throw inTable("Hudi");
    }
    if (anyLiesBelow(matches, icebergData(listed, folder))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "\"%s\" is in an Iceberg table, whose files include rows that were deleted or replaced; read the table with read_iceberg"
              .formatted(store.uri(key)));
    }
    var commits = new SparkCommits(store);
    List<ObjectStore.Listed> committed =
        commits.ofBatches(
            matches,
            withMarkers(listed, prefix, folder),
            () -> withMarkers(store.list(prefix), prefix, folder));
    return commits.ofStreams(committed, streamLogs(listed, folder));
  }

  private String glob() {
    return key.contains("*") || key.contains("?")
        ? key
        : key.isEmpty() ? "**" : key.replaceFirst("/*\\z", "/**");
  }

  /** The same test of names, for URIs of files that need not exist any more. */
  Predicate<String> ofUris() {
    String glob = Locations.plain(store.uri("") + glob());
    int folder = glob.replaceFirst("(?s)[*?].*", "").lastIndexOf('/') + 1;
    Pattern pattern = regex(glob);
    return uri -> pattern.matcher(uri).matches() && !HIDDEN.matcher(uri.substring(folder)).find();
  }

  /** A listing by the start of a name lacks the markers that lie beside its files. */
  private List<ObjectStore.Listed> withMarkers(
      List<ObjectStore.Listed> listed, String prefix, String folder) {
    if (prefix.equals(folder)) {
      return listed;
    }
    return Stream.of(
            listed, list(folder + SparkCommits.STARTED), list(folder + SparkCommits.COMMITTED))
        .flatMap(List::stream)
        .toList();
  }

  /** By the folder that a stream writes to, the files of its log. */
  private Map<String, List<ObjectStore.Listed>> streamLogs(
      List<ObjectStore.Listed> listed, String folder) {
    Set<String> sinks = foldersWith(SparkCommits.STREAM_LOG, listed, folder);
    sinks.addAll(upToPartitionsRoot(folder));
    return Maps.filterValues(
        Maps.toMap(sinks, sink -> list(sink + SparkCommits.STREAM_LOG)), log -> !log.isEmpty());
  }

  /** The folders named data that lie beside a table's metadata, below or above the given one. */
  private Set<String> icebergData(List<ObjectStore.Listed> listed, String folder) {
    Stream<ObjectStore.Listed> above =
        DATA_FOLDER
            .matcher(folder)
            .results()
            .flatMap(data -> list(folder.substring(0, data.start()) + "metadata/").stream());
    // A pattern such as t/d*/** lists the data, but not the metadata beside it.
    Stream<ObjectStore.Listed> beside =
        listed.stream().anyMatch(found -> found.key().startsWith(folder + "data/"))
            ? list(folder + "metadata/").stream()
            : Stream.empty();
    return Stream.of(listed.stream(), above, beside)
        .flatMap(each -> each)
        .map(found -> ICEBERG_METADATA.matcher(found.key()))
        .filter(Matcher::matches)
        .map(table -> table.group(1) + "data/")
        .collect(Collectors.toSet());
  }

  private SqlException inTable(String format) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "\"%s\" is in a %s table, whose files include rows that were deleted or replaced; export it first"
            .formatted(store.uri(key), format));
  }

  /** The folders, from the top one down, that hold something whose name starts so. */
  private static Set<String> foldersWith(String name, List<ObjectStore.Listed> listed, String top) {
    Set<String> folders = new HashSet<>();
    for (ObjectStore.Listed found : listed) {
      int end = ("/" + found.key()).indexOf("/" + name, top.length());
      if (end >= 0) {
        folders.add(found.key().substring(0, end));
      }
    }
    return folders;
  }

  private static boolean anyLiesBelow(List<ObjectStore.Listed> files, Set<String> folders) {
    return !folders.isEmpty() && files.stream().anyMatch(file -> liesBelow(file.key(), folders));
  }

  private static boolean liesBelow(String path, Set<String> folders) {
    int slash = path.lastIndexOf('/');
    return folders.contains(path.substring(0, slash + 1))
        || (slash >= 0 && liesBelow(path.substring(0, slash), folders));
  }

  private boolean exists(String prefix) {
    return !list(prefix).isEmpty();
  }

  private List<ObjectStore.Listed> list(String prefix) {
    try {
      return store.list(prefix);
    } catch (StoreException e) {
      // A reader may have rights to nothing but the path that it names.
      if (e.isUnclear()) {
        throw e;
      }
      return List.of();
    }
  }

  private boolean liesInTable(String folder, String log) {
    return upToPartitionsRoot(folder).stream().anyMatch(each -> exists(each + log));
  }

  /** A folder, and those above it of which it may be a partition. */
  private static List<String> upToPartitionsRoot(String folder) {
    String above = LAST_PARTITION.matcher(folder).replaceFirst("");
    return above.equals(folder)
        ? List.of(folder)
        : Stream.concat(Stream.of(folder), upToPartitionsRoot(above).stream()).toList();
  }

  private static Pattern regex(String glob) {
    return Pattern.compile(
        Pattern.compile("\\*\\*/|\\*\\*+|\\*|\\?|[^*?]+")
            .matcher(glob)
            .results()
            .map(
                part ->
                    switch (part.group()) {
                      case "**/" -> "(?:.*/)?";
                      case "*" -> "[^/]*";
                      case "?" -> "[^/]";
                      default -> part.group().startsWith("*") ? ".*" : Pattern.quote(part.group());
                    })
            .collect(Collectors.joining()),
        Pattern.DOTALL);
  }
}
