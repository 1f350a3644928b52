package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.lanternfish.core.Json;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The catalog as it stood after one log entry. Immutable. */
public final class CatalogSnapshot {
  /** The version of a key that does not exist, and of the empty catalog. */
  public static final long ABSENT = 0;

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
  private final SortedMap<String, Versioned> entries;
  private final @Nullable CatalogSnapshot committed;

  CatalogSnapshot(long version, @Nullable UUID lastEntry, SortedMap<String, Versioned> entries) {
    this(version, lastEntry, entries, null);
  }

  private CatalogSnapshot(
      long version,
      @Nullable UUID lastEntry,
      SortedMap<String, Versioned> entries,
      @Nullable CatalogSnapshot committed) {
    this.version = version;
    this.lastEntry = lastEntry;
    this.entries = entries;
    this.committed = committed;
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
    return !entries.subMap(prefix, prefix + Character.MAX_VALUE).isEmpty();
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
    entries.tailMap(prefix).keySet().stream()
        .takeWhile(key -> key.startsWith(prefix))
        .forEach(key -> values.put(key.substring(prefix.length()), get(key, type).orElseThrow()));
    return values;
  }

  /** How the catalog would look after a change: a transaction's view of its own writes. */
  public CatalogSnapshot with(Change change) {
    return change.isEmpty()
        ? this
        : new CatalogSnapshot(version, lastEntry, next(change, null).entries, committed());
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
    SortedMap<String, Versioned> next = new TreeMap<>(entries);
    change
        .writes()
        .forEach(
            (key, value) ->
                value.ifPresentOrElse(
                    json -> next.put(key, new Versioned(version + 1, json)),
                    () -> next.remove(key)));
    return new CatalogSnapshot(version + 1, entry, next);
  }

  SortedMap<String, Versioned> entries() {
    return Collections.unmodifiableSortedMap(entries);
  }

  /** The id of the last log entry included, unless that has format 1. */
  @Nullable UUID lastEntry() {
    return lastEntry;
  }

  long bytes() {
    return entries.values().stream().mapToLong(Versioned::bytes).sum();
  }
}
