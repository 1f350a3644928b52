package dev.lanternfish.tables.io;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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

  /** Skips empty files, and names that start with a dot or an underscore, as Spark's markers do. */
  List<ObjectStore.Listed> matches() {
    String glob =
        key.contains("*") || key.contains("?")
            ? key
            : key.isEmpty() ? "**" : key.replaceFirst("/*\\z", "/**");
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
    return matches;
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
    try {
      return !store.list(prefix).isEmpty();
    } catch (StoreException e) {
      // A reader may have rights to nothing but the path that it names.
      if (e.isUnclear()) {
        throw e;
      }
      return false;
    }
  }

  private boolean liesInTable(String folder, String log) {
    String above = LAST_PARTITION.matcher(folder).replaceFirst("");
    return exists(folder + log) || (!above.equals(folder) && liesInTable(above, log));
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
