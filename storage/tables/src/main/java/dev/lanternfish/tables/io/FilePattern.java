package dev.lanternfish.tables.io;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A path that stands for several files: {@code *} and {@code ?} match within a name, {@code **}
 * across folders, and a folder all files below it.
 */
record FilePattern(ObjectStore store, String key) {

  private static final Map<String, String> TABLE_LOGS =
      Map.of("_delta_log/", "Delta", ".hoodie/", "Hudi");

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
    TABLE_LOGS.forEach(
        (log, format) -> {
          if (listed.stream()
                  .anyMatch(
                      found -> ("/" + found.key().substring(folder.length())).contains("/" + log))
              || liesInTable(folder, log)) {
            throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "\"%s\" is in a %s table, whose files include rows that were deleted or replaced; export it first"
                    .formatted(store.uri(key), format));
          }
        });
    return listed.stream()
        .filter(found -> found.size() > 0 && pattern.matcher(found.key()).matches())
        .filter(found -> !HIDDEN.matcher(found.key().substring(folder.length())).find())
        .toList();
  }

  private boolean liesInTable(String folder, String log) {
    try {
      if (!store.list(folder + log).isEmpty()) {
        return true;
      }
    } catch (StoreException e) {
      // A reader may have rights to nothing but the path that it names.
      if (e.isUnclear()) {
        throw e;
      }
    }
    String above = LAST_PARTITION.matcher(folder).replaceFirst("");
    return !above.equals(folder) && liesInTable(above, log);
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
