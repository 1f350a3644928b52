package dev.lanternfish.tables.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What makes a set of files a backup. It is written after them, under the next number.
 *
 * @param catalog the version that was backed up
 * @param pinned the earlier versions that its jobs read
 */
record Inventory(
    long number, Instant taken, JsonNode catalog, List<JsonNode> pinned, List<File> files) {
  static final String FOLDER = "backup/inventories/";

  /**
   * @param modified in the store, for a file outside the tables; otherwise the epoch
   */
  record File(String key, long size, Instant modified, int crc32c) {}

  static Optional<Inventory> newest(ObjectStore backup) {
    return backup.list(FOLDER).reversed().stream()
        .findFirst()
        .map(ObjectStore.Listed::key)
        .map(
            key ->
                Sealed.read(
                    backup.require(key, () -> backup.get(key)), Inventory.class, backup.uri(key)));
  }

  String key() {
    return String.format(Locale.ROOT, "%s%020d.json", FOLDER, number);
  }
}
