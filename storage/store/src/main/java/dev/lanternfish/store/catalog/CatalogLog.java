package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogSnapshot.Versioned;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's stored form. Entries are never deleted, since a paused writer could win a deleted
 * number and believe that it had committed.
 */
final class CatalogLog {
  private static final int FORMAT = 1;
  private static final String ENTRIES = "catalog/log/";
  private static final String CHECKPOINTS = "catalog/checkpoints/";
  private static final String BOOKMARKS = "catalog/bookmarks/";
  private static final int CHECKPOINTS_KEPT = 3;

  /** One key's change. What it replaced is kept, so that earlier versions can be rebuilt. */
  record Write(String key, @Nullable JsonNode value, @Nullable Versioned replaced) {}

  /** The id tells a writer whether the entry under a number is its own. */
  record Entry(int format, UUID id, List<Write> writes) {
    static Entry of(CatalogSnapshot base, Change change) {
      return new Entry(
          FORMAT,
          UUID.randomUUID(),
          change.writes().entrySet().stream()
              .map(
                  write ->
                      new Write(
                          write.getKey(),
                          write.getValue().orElse(null),
                          base.entries().get(write.getKey())))
              .toList());
    }

    CatalogSnapshot applyTo(CatalogSnapshot before) {
      SortedMap<String, Optional<JsonNode>> values = new TreeMap<>();
      for (Write write : writes) {
        values.put(write.key(), Optional.ofNullable(write.value()).filter(json -> !json.isNull()));
      }
      return before.next(new Change(values));
    }

    CatalogSnapshot undoFrom(CatalogSnapshot after) {
      SortedMap<String, Versioned> entries = new TreeMap<>(after.entries());
      writes.forEach(write -> entries.compute(write.key(), (_, _) -> write.replaced()));
      return new CatalogSnapshot(after.version() - 1, entries);
    }
  }

  record Checkpoint(int format, long version, SortedMap<String, Versioned> entries) {
    CatalogSnapshot snapshot() {
      return new CatalogSnapshot(version, entries);
    }
  }

  private final ObjectStore store;

  CatalogLog(ObjectStore store) {
    this.store = store;
  }

  Optional<Entry> read(long number) {
    return read(key(ENTRIES, number), Entry.class);
  }

  Optional<Instant> writtenAt(long number) {
    return store.stat(key(ENTRIES, number)).map(ObjectStore.Listed::modified);
  }

  boolean putIfAbsent(long number, Entry entry) {
    return store.putIfAbsent(key(ENTRIES, number), Json.write(entry));
  }

  CatalogSnapshot newestCheckpoint() {
    for (ObjectStore.Listed listed : store.list(CHECKPOINTS).reversed()) {
      Optional<Checkpoint> found = read(listed.key(), Checkpoint.class);
      if (found.isPresent()) {
        return found.get().snapshot();
      }
    }
    return CatalogSnapshot.EMPTY;
  }

  void checkpoint(CatalogSnapshot snapshot) {
    write(CHECKPOINTS, snapshot);
    store.list(CHECKPOINTS).reversed().stream()
        .skip(CHECKPOINTS_KEPT)
        .forEach(old -> store.delete(old.key()));
  }

  void bookmark(CatalogSnapshot snapshot) {
    write(BOOKMARKS, snapshot);
  }

  Optional<CatalogSnapshot> bookmarked(long version) {
    return read(key(BOOKMARKS, version), Checkpoint.class).map(Checkpoint::snapshot);
  }

  void deleteBookmarksBefore(long version) {
    store.list(BOOKMARKS).stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> key.compareTo(key(BOOKMARKS, version)) < 0)
        .forEach(store::delete);
  }

  private void write(String folder, CatalogSnapshot snapshot) {
    store.put(
        key(folder, snapshot.version()),
        Json.write(new Checkpoint(FORMAT, snapshot.version(), snapshot.entries())));
  }

  private <T> Optional<T> read(String key, Class<T> type) {
    return store.get(key).map(bytes -> parse(key, bytes, type));
  }

  private <T> T parse(String key, byte[] bytes, Class<T> type) {
    try {
      JsonNode json = Json.MAPPER.readTree(bytes);
      int format = json.path("format").asInt();
      if (format > FORMAT) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s has catalog format %d; this version of Lanternfish reads format %d"
                .formatted(store.uri(key), format, FORMAT));
      }
      if (format < 1) {
        throw new IOException("no format version");
      }
      return Json.MAPPER.treeToValue(json, type);
    } catch (IOException e) {
      throw new SqlException(SqlState.DATA_CORRUPTED, store.uri(key) + " is damaged", e);
    }
  }

  private static String key(String folder, long number) {
    return String.format(Locale.ROOT, "%s%020d.json", folder, number);
  }
}
