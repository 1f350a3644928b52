package dev.lanternfish.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.StoreIdentity;
import dev.lanternfish.tables.io.Location;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;

/**
 * Names the files of tables. A folder's name starts with a mark of the store that made it. A file's
 * starts with the catalog version on which its transaction began, which tells the collector,
 * without any clock, whether it could still be committed.
 *
 * @param forJob whether the version is one that a job has pinned
 */
public record FileNames(long catalogVersion, String storeMark, boolean forJob) {
  public static final String ROOT = "tables/";
  public static final String LOADED_FILES = ".loaded.json";
  private static final Pattern NAME =
      Pattern.compile(
          ROOT
              + "((?:[0-9a-f]{8}\\.)?[0-9a-f]{8}-[0-9a-f-]{27})/(?:data|metadata|derived)/(0|[1-9]\\d{0,17})-[^/]+");

  private static final Pattern JOBS_FOLDER =
      Pattern.compile("(?:.*\\.)?[0-9a-f]{8}-[0-9a-f]{4}-3[0-9a-f-]{21}");

  /** What a key that this class could have made says. */
  public record Parts(String folder, long catalogVersion) {}

  public FileNames(CatalogSnapshot base, boolean forJob) {
    this(base.version(), storeMark(base), forJob);
  }

  public static String storeMark(CatalogSnapshot catalog) {
    UUID id = StoreIdentity.of(catalog).map(StoreIdentity::id).orElse(new UUID(0, 0));
    return id.toString().substring(0, 8) + ".";
  }

  public static Optional<Parts> parse(String key) {
    Matcher name = NAME.matcher(key);
    return name.matches()
        ? Optional.of(new Parts(name.group(1), Long.parseLong(name.group(2))))
        : Optional.empty();
  }

  /** The key of a table's file, however its writer spelled the store. */
  public static String key(String uri) {
    return uri.substring(uri.lastIndexOf("/" + ROOT) + 1);
  }

  /** Whether a job made the folder, whose name is then a hash. */
  public static boolean isMadeByJob(String folder) {
    return JOBS_FOLDER.matcher(folder).matches();
  }

  /**
   * Each run of a job gives its new table the same folder, where its earlier runs' files are.
   *
   * @param table names both the job and the table
   */
  public String folder(String table) {
    UUID id =
        forJob
            ? UUID.nameUUIDFromBytes((catalogVersion + " " + table).getBytes(UTF_8))
            : UUID.randomUUID();
    return ROOT + storeMark + id;
  }

  String data(TableMetadata table) {
    return name(table, "data", UUID.randomUUID() + Location.CHECKSUMMED + ".parquet");
  }

  String merged(TableMetadata table) {
    return name(table, "data", UUID.randomUUID() + "-merged" + Location.CHECKSUMMED + ".parquet");
  }

  /** The key for a list of files that the table has loaded. */
  public String loadedFiles(TableMetadata table) {
    return key(name(table, "metadata", UUID.randomUUID() + LOADED_FILES));
  }

  /** The key for the root of some derived files. */
  public String derived(TableMetadata table) {
    return key(name(table, "derived", UUID.randomUUID().toString()));
  }

  String manifest(TableMetadata table, String name) {
    return name(table, "metadata", name.replace(".avro", Location.CHECKSUMMED + ".avro"));
  }

  String metadata(TableMetadata table, byte[] content) {
    return name(table, "metadata", UUID.randomUUID() + MetadataChecksums.suffix(content));
  }

  private String name(TableMetadata table, String kind, String rest) {
    return table.location() + "/" + kind + "/" + catalogVersion + "-" + rest;
  }
}
