package dev.lanternfish.store.catalog;

import dev.lanternfish.core.Json;
import dev.lanternfish.store.catalog.CatalogSnapshot.Versioned;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** What one entry of the log says about the past. */
public final class Commit {
  private final CatalogLog log;
  private final long version;
  private final Entry entry;

  Commit(CatalogLog log, long version, Entry entry) {
    this.log = log;
    this.version = version;
    this.entry = entry;
  }

  /** By its writer's clock or, in format 1, the store's. */
  public Instant time() {
    return entry.at() == null ? log.writtenAt(version) : entry.at();
  }

  /** The values that it overwrote or deleted, under keys with a prefix. */
  public <T> List<Replaced<T>> replaced(String prefix, Class<T> type) {
    List<Replaced<T>> replaced = new ArrayList<>();
    for (Entry.Write write : entry.writes()) {
      if (write.key().startsWith(prefix) && write.replaced() instanceof Versioned old) {
        T value = Json.MAPPER.convertValue(old.value(), type);
        replaced.add(new Replaced<>(value, old.version(), version));
      }
    }
    return replaced;
  }
}
