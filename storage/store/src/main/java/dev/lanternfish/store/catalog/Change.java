package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import java.util.Optional;
import java.util.SortedMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Puts and deletes that take effect together. Immutable: each method returns a new change. */
public final class Change {
  public static final Change NONE = new Change(TreePMap.empty());

  /**
   * The start of keys that a full catalog still takes, since every commit needs them. Their writer
   * bounds them, and soon deletes them.
   */
  public static final String UNCOUNTED = "uncounted-";

  private final PSortedMap<String, Optional<JsonNode>> writes;

  private Change(PSortedMap<String, Optional<JsonNode>> writes) {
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
    return isEmpty() ? other : new Change(writes.plusAll(other.writes));
  }

  /** The new value of each key; empty for a delete. */
  public SortedMap<String, Optional<JsonNode>> writes() {
    return writes;
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  Change with(String key, Optional<JsonNode> value) {
    return new Change(writes.plus(key, value));
  }
}
