package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog holds for a table: where its current Iceberg metadata file is.
 *
 * @param mergedFrom if automatic merges made this version, the metadata file of the last one before
 *     them
 * @param newSince each of its files that the version before lacks is named for this catalog version
 *     or a later one, or was in the table at such a version. Null if that is not known
 * @param everMerged whether an automatic merge has ever changed which of its rows share a file
 */
public record TableEntry(
    TableName name,
    String metadataLocation,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String mergedFrom,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long newSince,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean everMerged) {
  static final String PREFIX = "table/";

  public TableEntry(TableName name, String metadataLocation) {
    this(name, metadataLocation, null, null, false);
  }

  TableEntry renamed(TableName other) {
    return new TableEntry(other, metadataLocation, mergedFrom, newSince, everMerged);
  }

  /**
   * This version in a restored store. {@link #mergedFrom} is only compared, so it need not have
   * been copied.
   *
   * @param moved the new metadata file of each version that was copied, by its old one
   */
  public TableEntry relocated(Map<String, String> moved) {
    return new TableEntry(
        name,
        requireNonNull(moved.get(metadataLocation)),
        mergedFrom == null ? null : moved.getOrDefault(mergedFrom, mergedFrom),
        null,
        everMerged);
  }

  /** This version, which only merged files of an earlier one. */
  TableEntry asMergeOf(TableEntry earlier) {
    return new TableEntry(name, metadataLocation, earlier.lastChanged(), newSince, true);
  }

  /**
   * This version as it is committed. If the one before is in the same log entry, the log never
   * shows that one, so its new files count as this one's.
   */
  TableEntry following(@Nullable TableEntry before, CatalogSnapshot catalog, long oldestFile) {
    long oldest =
        before == null || find(catalog.committed(), before.name).equals(Optional.of(before))
            ? oldestFile
            : Math.min(oldestFile, before.oldestNewFile());
    return new TableEntry(
        name, metadataLocation, mergedFrom, oldest, before != null && before.everMerged);
  }

  /** See {@link #newSince}. If that is not known, the files may be of any age. */
  long oldestNewFile() {
    return requireNonNullElse(newSince, CatalogSnapshot.ABSENT);
  }

  /** Whether nothing but automatic merges lies between the two versions. */
  boolean hasContentOf(TableEntry other) {
    return lastChanged().equals(other.lastChanged());
  }

  /** The metadata file of the last version that was no automatic merge. */
  String lastChanged() {
    return requireNonNullElse(mergedFrom, metadataLocation);
  }

  public static String key(TableName name) {
    return PREFIX
        + URLEncoder.encode(name.schema(), UTF_8)
        + "/"
        + URLEncoder.encode(name.name(), UTF_8);
  }

  public static Optional<TableEntry> find(CatalogSnapshot catalog, TableName name) {
    return catalog.get(key(name), TableEntry.class);
  }

  public static Collection<TableEntry> all(CatalogSnapshot catalog) {
    return catalog.list(PREFIX, TableEntry.class).values();
  }

  /** The name of the folder that has the table's files. It stays the same through renames. */
  public String folder() {
    return FileNames.parse(FileNames.key(metadataLocation)).orElseThrow().folder();
  }

  public Change put() {
    return Change.NONE.put(key(name), this);
  }
}
