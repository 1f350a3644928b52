package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.lanternfish.core.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The catalog as it stood after one log entry. Immutable, and versions share what is unchanged. */
public final class CatalogSnapshot {
  /** The version of a key that does not exist, and of the empty catalog. */
  public static final long ABSENT = 0;

  private static final long UNCOUNTED = -1;

  static final CatalogSnapshot EMPTY = new CatalogSnapshot(ABSENT, null, new TreeMap<>());

  /** A value and the number of the log entry that wrote it. */
  static final class Versioned {
    @JsonProperty private final long version;
    @JsonProperty private final JsonNode value;
    private int bytes;
    private volatile @Nullable Object decoded;

    @JsonCreator
    Versioned(@JsonProperty("version") long version, @JsonProperty("value") JsonNode value) {
      this.version = version;
      this.value = value;
    }

    long version() {
      return version;
    }

    JsonNode value() {
      return value;
    }

    /** Every statement reads the same few entries, so each is decoded once. */
    <T> T as(Class<T> type) {
      Object known = decoded;
      if (known != null && known.getClass() == type) {
        return type.cast(known);
      }
      T fresh = Json.MAPPER.convertValue(value, type);
      decoded = fresh;
      return fresh;
    }

    /** The value's length as JSON. */
    int bytes() {
      if (bytes == 0) {
        bytes = Json.write(value).length;
      }
      return bytes;
    }
  }

  /** All the keys of a version, and the values that are new since an earlier one. */
  public record Difference(long version, Set<String> keys, Map<String, JsonNode> written) {}

  private final long version;
  private final @Nullable UUID lastEntry;
  private final PSortedMap<String, Versioned> entries;
  private final @Nullable CatalogSnapshot committed;

  /** The values' length as JSON. Once it has been counted, later versions keep it up. */
  private volatile long bytes;

  CatalogSnapshot(long version, @Nullable UUID lastEntry, SortedMap<String, Versioned> entries) {
    this(version, lastEntry, persistent(entries), null, UNCOUNTED);
  }

  private CatalogSnapshot(
      long version,
      @Nullable UUID lastEntry,
      PSortedMap<String, Versioned> entries,
      @Nullable CatalogSnapshot committed,
      long bytes) {
    this.version = version;
    this.lastEntry = lastEntry;
    this.entries = entries;
    this.committed = committed;
    this.bytes = bytes;
  }

  private static PSortedMap<String, Versioned> persistent(SortedMap<String, Versioned> entries) {
    return entries instanceof PSortedMap<String, Versioned> same
        ? same
        : TreePMap.fromSortedMap(entries);
  }

  /** The number of the last log entry included. */
  public long version() {
    return version;
  }

  /** The number of the log entry that last wrote the key, or {@link #ABSENT}. */
  public long version(String key) {
    Versioned found = entries.get(key);
    return found == null ? ABSENT : found.version();
  }

  public boolean containsAny(String prefix) {
    return entries.ceilingKey(prefix) instanceof String first && first.startsWith(prefix);
  }

  public boolean contains(String key) {
    return entries.containsKey(key);
  }

  /** All readers share the value, so none may change it. */
  public <T> Optional<T> get(String key, Class<T> type) {
    return Optional.ofNullable(entries.get(key)).map(found -> found.as(type));
  }

  /** The values whose keys start with the prefix, by the rest of the key. */
  public <T> SortedMap<String, T> list(String prefix, Class<T> type) {
    SortedMap<String, T> values = new TreeMap<>();
    for (Map.Entry<String, Versioned> entry = entries.ceilingEntry(prefix);
        entry != null && entry.getKey().startsWith(prefix);
        entry = entries.higherEntry(entry.getKey())) {
      values.put(entry.getKey().substring(prefix.length()), entry.getValue().as(type));
    }
    return values;
  }

  /** The {@link #version(String)} of each key whose part before its first slash passes a test. */
  public Map<String, Long> versions(Predicate<String> kinds) {
    Map<String, Long> versions = new HashMap<>();
    Map.Entry<String, Versioned> entry = entries.firstEntry();
    while (entry != null) {
      String key = entry.getKey();
      int slash = key.indexOf('/');
      if (slash < 0 || kinds.test(key.substring(0, slash))) {
        versions.put(key, entry.getValue().version());
        entry = entries.higherEntry(key);
      } else {
        entry = entries.ceilingEntry(key.substring(0, slash) + (char) ('/' + 1));
      }
    }
    return versions;
  }

  /** How the catalog would look after a change: a transaction's view of its own writes. */
  public CatalogSnapshot with(Change change) {
    if (change.isEmpty()) {
      return this;
    }
    CatalogSnapshot next = next(change, null);
    return new CatalogSnapshot(version, lastEntry, next.entries, committed(), next.bytes);
  }

  /** Only some keys, for keeping long. It shares the values that a newer version still has. */
  public CatalogSnapshot retaining(Predicate<String> keys, CatalogSnapshot newer) {
    SortedMap<String, Versioned> kept = new TreeMap<>();
    entries.forEach(
        (key, own) -> {
          if (keys.test(key)) {
            Versioned theirs = newer.entries.get(key);
            boolean same =
                theirs != null && theirs.version == own.version && theirs.value.equals(own.value);
            kept.put(key.intern(), same ? theirs : own);
          }
        });
    return new CatalogSnapshot(version, lastEntry, kept);
  }

  /** With the keys of another part of the same version. */
  CatalogSnapshot union(CatalogSnapshot part) {
    SortedMap<String, Versioned> both = new TreeMap<>(entries);
    both.putAll(part.entries);
    return new CatalogSnapshot(version, lastEntry, both);
  }

  /** This version as the log has it, without the changes that {@link #with} has added. */
  public CatalogSnapshot committed() {
    return committed == null ? this : committed;
  }

  /** What a process that has an earlier version lacks of this one. */
  public Difference since(long earlier) {
    return new Difference(
        version,
        Set.copyOf(entries.keySet()),
        Map.copyOf(
            Maps.transformValues(
                Maps.filterValues(entries, entry -> entry.version() > earlier), Versioned::value)));
  }

  /** A later version, for reading values. It must have been asked for with this one's number. */
  public CatalogSnapshot with(Difference later) {
    SortedMap<String, Versioned> next = new TreeMap<>(entries);
    next.keySet().retainAll(later.keys());
    later.written().forEach((key, value) -> next.put(key, new Versioned(later.version(), value)));
    return new CatalogSnapshot(later.version(), null, next);
  }

  CatalogSnapshot next(Change change, @Nullable UUID entry) {
    PSortedMap<String, Versioned> next = entries;
    long size = bytes;
    for (Map.Entry<String, Optional<JsonNode>> write : change.writes().entrySet()) {
      String key = write.getKey();
      Versioned value = write.getValue().map(json -> new Versioned(version + 1, json)).orElse(null);
      if (size != UNCOUNTED) {
        size += bytesOf(value) - bytesOf(entries.get(key));
      }
      next = value == null ? next.minus(key) : next.plus(key, value);
    }
    return new CatalogSnapshot(version + 1, entry, next, null, size);
  }

  private static long bytesOf(@Nullable Versioned value) {
    return value == null ? 0 : value.bytes();
  }

  PSortedMap<String, Versioned> entries() {
    return entries;
  }

  /** The id of the last log entry included, unless that has format 1. */
  @Nullable UUID lastEntry() {
    return lastEntry;
  }

  long bytes() {
    return counted().bytes;
  }

  /** This version, from which no later one has to count its {@link #bytes} anew. */
  CatalogSnapshot counted() {
    if (bytes == UNCOUNTED) {
      bytes = entries.values().stream().mapToLong(Versioned::bytes).sum();
    }
    return this;
  }
}
