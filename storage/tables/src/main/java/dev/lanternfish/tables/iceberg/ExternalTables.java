package dev.lanternfish.tables.iceberg;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.schema.TableSchema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds another engine's Iceberg table by its path, for read_iceberg and external tables. */
public final class ExternalTables {
  /** The option of read_iceberg that says which version of a folder to read. */
  public static final String VERSION = "version";

  public static final String COMMITTED = "committed";

  /**
   * Reads a folder whose catalog cannot be asked. It is not the default, since the newest version
   * may be a failed commit or another table's. Use it where neither can happen or matter. See
   * journal/iceberg-folders-and-catalogs.md.
   */
  public static final String NEWEST = "newest";

  private static final String SUFFIX = "(?:\\.gz)?\\.metadata\\.json(?:\\.gz)?";
  private static final Pattern NUMBERED = Pattern.compile("v?(\\d{1,18})(?:-[^/]*?)?" + SUFFIX);

  /** A table without a catalog commits by creating a file of such a name. */
  private static final Pattern COMMIT = Pattern.compile("v\\d+" + SUFFIX);

  private record Version(long number, String uri, Instant modified, boolean isCommit) {}

  private ExternalTables() {}

  /** Whether an option's value is {@link #NEWEST} rather than {@link #COMMITTED}. */
  public static boolean meansNewest(String version) {
    if (!List.of(COMMITTED, NEWEST).contains(version)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "the version must be 'committed' or 'newest'");
    }
    return version.equals(NEWEST);
  }

  /** Takes a metadata file or a table's folder. */
  public static ScanSource.Table open(
      Locations locations, MetadataFiles metadata, String path, String version) {
    boolean anyNewest = meansNewest(version);
    String file =
        path.matches(".*" + SUFFIX)
            ? metadata.pin(path)
            : inFolder(locations.resolve(path), metadata, anyNewest);
    return TableSchema.foreignSource(metadata.table(file), path, file);
  }

  private static String inFolder(Location folder, MetadataFiles metadata, boolean anyNewest) {
    List<Version> versions = versions(folder);
    Comparator<Version> byNumber = Comparator.comparingLong(Version::number);
    Comparator<Version> byTime = Comparator.comparing(Version::modified);
    Version highest = Collections.max(versions, byNumber.thenComparing(byTime));
    Version lastWritten = Collections.max(versions, byTime.thenComparing(byNumber));
    // A table that is made again restarts its numbers, and a copy of a folder has new file times.
    // So the time inside the two files decides.
    Version newest =
        Stream.of(highest, lastWritten)
            .distinct()
            .max(
                Comparator.comparingLong(
                    version -> metadata.table(metadata.pin(version.uri())).lastUpdatedMillis()))
            .orElseThrow();
    String file = metadata.pin(newest.uri());
    if (TableSchema.isOurs(metadata.table(file))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" is a Lanternfish table, whose folder also holds versions that were never committed: query it by name, or name a metadata file"
              .formatted(folder.uri()));
    }
    boolean committed =
        highest.equals(lastWritten) && versions.stream().allMatch(Version::isCommit);
    if (!committed && !anyNewest) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          ("the folder \"%s\" cannot say which version of its Iceberg table is committed. Read the"
                  + " table through its catalog (CREATE CATALOG), or name a metadata file. The"
                  + " newest is \"%s\", which may be a failed commit or another table's. To read the"
                  + " newest anyway, give read_iceberg version => 'newest', or for an external table"
                  + " run ALTER TABLE ... SET (external_version = 'newest')")
              .formatted(folder.uri(), newest.uri()));
    }
    return file;
  }

  private static List<Version> versions(Location table) {
    String folder = table.key().replaceFirst("/*$", "") + "/metadata/";
    List<Version> versions = new ArrayList<>();
    for (ObjectStore.Listed file : table.store().list(folder)) {
      String name = file.key().substring(folder.length());
      Matcher numbered = NUMBERED.matcher(name);
      if (numbered.matches()) {
        versions.add(
            new Version(
                Long.parseLong(numbered.group(1)),
                table.store().uri(file.key()),
                file.modified(),
                COMMIT.matcher(name).matches()));
      }
    }
    if (versions.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_FILE, "\"" + table.uri() + "\" holds no Iceberg metadata");
    }
    return versions;
  }
}
