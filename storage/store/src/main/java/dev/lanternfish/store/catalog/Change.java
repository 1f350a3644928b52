package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Puts and deletes that take effect together. Immutable: each method returns a new change. */
public final class Change {
  public static final Change NONE = new Change(new TreeMap<>());

  /**
   * The start of keys that a full catalog still takes, since every commit needs them. Their writer
   * bounds them, and soon deletes them.
   */
  public static final String UNCOUNTED = "uncounted-";

  private final SortedMap<String, Optional<JsonNode>> writes;

  Change(SortedMap<String, Optional<JsonNode>> writes) {
    this.writes = writes;
  }

  /** Stores the value as JSON. */
  public Change put(String key, Object value) {
    return with(key, Optional.of(Json.MAPPER.valueToTree(value)));
  }

  public Change delete(String key) {
    return with(key, Optional.empty());
  }

  /** This change and then the other. */
  public Change and(Change other) {
    SortedMap<String, Optional<JsonNode>> both = new TreeMap<>(writes);
    both.putAll(other.writes);
    return new Change(both);
  }

  /** The new value of each key; empty for a delete. */
  public SortedMap<String, Optional<JsonNode>> writes() {
    return Collections.unmodifiableSortedMap(writes);
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  private Change with(String key, Optional<JsonNode> value) {
    SortedMap<String, Optional<JsonNode>> more = new TreeMap<>(writes);
    more.put(key, value);
    return new Change(more);
  }
}
