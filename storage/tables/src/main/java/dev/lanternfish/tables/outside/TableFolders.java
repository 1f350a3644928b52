package dev.lanternfish.tables.outside;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.outside.CatalogConfig.IcebergRest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Keeps a catalog's table to the folders that an administrator gave it. Whoever writes a table
 * chooses its paths, which nodes would open with their own keys, so nothing in its metadata counts.
 * See journal/whose-files.md.
 */
public final class TableFolders {
  /**
   * @param given the tables that each folder was given to
   */
  private record Rules(List<FolderTemplate> templates, SetMultimap<Path, String> given) {
    /** The deepest given folder that holds the file decides, and otherwise the templates do. */
    boolean allow(OutsideName table, Path file) {
      for (Path folder = file.getParent(); folder != null; folder = folder.getParent()) {
        if (given.containsKey(folder)) {
          return given.containsEntry(folder, table.toString());
        }
      }
      return templates.stream().anyMatch(template -> template.gives(table, file));
    }
  }

  private final AsyncLoadingCache<CatalogConfig, Rules> rules;

  /**
   * @param present gives a catalog's newest options
   * @param given gives, for a catalog's name, the folders of each table that has been given some
   */
  TableFolders(
      UnaryOperator<CatalogConfig> present, Function<String, Map<String, List<String>>> given) {
    rules =
        Caffeine.newBuilder()
            .executor(Thread::startVirtualThread)
            .expireAfterWrite(Duration.ofSeconds(5))
            .buildAsync(
                planned -> {
                  SetMultimap<Path, String> tables = HashMultimap.create();
                  given
                      .apply(planned.name())
                      .forEach(
                          (table, folders) ->
                              folders.forEach(folder -> tables.put(path(folder), table)));
                  return new Rules(((IcebergRest) present.apply(planned)).templates(), tables);
                });
  }

  /** Fails unless a table's option is a list of folders. */
  public static List<String> parseFolders(String option) {
    checkArgument(
        CharMatcher.anyOf("{}").matchesNoneOf(option), "a table takes folders, and no template");
    return split(option);
  }

  static List<String> split(String option) {
    List<String> folders = Splitter.on(',').trimResults().splitToList(option);
    checkArgument(
        folders.stream().allMatch(each -> each.matches("/.*|s3://[^/].*") && !leadsUpward(each)),
        "expected paths that start with / or s3://, with commas between them");
    return folders;
  }

  /**
   * Fails with 42501 unless the table may have the file. Keys that it came with decide for
   * themselves.
   *
   * @param file with any links followed
   */
  Location requireOf(IcebergSnapshot table, Location file) {
    if ((table.vended() && file.isRemote()) || allows(table, file)) {
      return file;
    }
    // The folder may have just been given.
    rules.synchronous().invalidate(table.catalog());
    if (allows(table, file)) {
      return file;
    }
    throw new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        ("permission denied: table \"%1$s.%2$s\" names \"%3$s\", which is not in its locations. An administrator can"
                + " say where the catalog keeps its tables, as in ALTER CATALOG %1$s SET (locations = 's3://lake/{namespace}.db/{table}'),"
                + " or give this table a folder, with ALTER TABLE %1$s.%2$s SET (locations = '...')")
            .formatted(table.catalog().name(), table.name(), file.uri()));
  }

  private boolean allows(IcebergSnapshot table, Location file) {
    try {
      return !leadsUpward(file.uri())
          && rules.get(table.catalog()).join().allow(table.name(), path(file.uri()));
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  /** Some S3 services resolve dots, and backslashes, as a file system does, and others do not. */
  private static boolean leadsUpward(String uri) {
    return Splitter.on(CharMatcher.anyOf("/\\")).splitToStream(uri).anyMatch(".."::equals);
  }

  /** One spelling for each file or folder. Only those in S3 are relative. */
  static Path path(String uri) {
    return uri.startsWith("s3:")
        ? Path.of("s3", uri.substring("s3:".length())).normalize()
        : Confinement.realPath(Locations.localPath(uri));
  }
}
