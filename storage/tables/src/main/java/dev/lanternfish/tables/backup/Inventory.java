package dev.lanternfish.tables.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import com.google.common.primitives.Longs;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.iceberg.FileNames;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What makes a set of files a backup. It is written after them, under the next number.
 *
 * @param catalog the version that was backed up
 * @param pinned the earlier versions that its jobs read, in an inventory of an earlier release.
 *     Each is now a file in {@link #VERSIONS}
 * @param versions the keys of those files. Up to format 3 they were named by their numbers
 * @param pending see {@link BackupLayout#readPending}
 */
record Inventory(
    long number,
    Instant taken,
    JsonNode catalog,
    List<JsonNode> pinned,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Long, String> versions,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, byte[]> pending,
    List<File> files) {
  static final String FOLDER = "backup/inventories/";
  static final String VERSIONS = "backup/versions/";

  /** The keys of inventories and of versions. */
  static final Pattern KEYS =
      Pattern.compile(
          "(%s\\d{20}|%s([0-9a-f]{8}|[0-9a-f]{64})\\.\\d+)\\.json".formatted(FOLDER, VERSIONS));

  /**
   * @param modified in the store, for a file outside the tables; otherwise the epoch
   */
  record File(String key, long size, Instant modified, int crc32c) {}

  static Optional<Inventory> newest(ObjectStore backup) {
    // An empty file only takes a number. See Backup.makeRoom.
    return backup.list(FOLDER).reversed().stream()
        .filter(file -> file.size() > 0)
        .findFirst()
        .map(ObjectStore.Listed::key)
        .map(
            key ->
                Sealed.read(
                    backup.require(key, () -> backup.get(key)), Inventory.class, backup.uri(key)));
  }

  /** The highest number that is taken, or 0. */
  static long lastNumber(ObjectStore backup) {
    return backup.list(FOLDER).stream()
        .map(file -> Longs.tryParse(Files.getNameWithoutExtension(file.key())))
        .filter(Objects::nonNull)
        .reduce(0L, Math::max);
  }

  CatalogSnapshot pinnedVersion(ObjectStore backup, CatalogSnapshot newest, long version) {
    String key = versionKey(newest, version);
    return pinned.stream()
        .filter(json -> json.path("version").asLong() == version)
        .findFirst()
        .map(CatalogCopies::fromJson)
        .orElseGet(
            () ->
                CatalogCopies.unseal(backup.require(key, () -> backup.get(key)), backup.uri(key)));
  }

  String versionKey(CatalogSnapshot newest, long version) {
    return versions.getOrDefault(
        version, VERSIONS + FileNames.storeMark(newest) + version + ".json");
  }

  /** By its content, so that no run overwrites one that the last backup needs. */
  static String newVersionKey(long version, byte[] content) {
    return VERSIONS + Hashing.sha256().hashBytes(content) + "." + version + ".json";
  }

  static String key(long number) {
    return String.format(Locale.ROOT, "%s%020d.json", FOLDER, number);
  }
}
