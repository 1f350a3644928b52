package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.CatalogSnapshot.Versioned;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps out of the log whatever a node could not read back, or hold: each node has the whole
 * catalog in memory. A change that frees space always passes.
 */
final class SizeLimits {
  static final int MAX_VALUE_BYTES = 16 << 20;

  /** Past this, only small additions pass, so that long texts cannot stop others' commits. */
  static final long NEARLY_FULL_BYTES = 48 << 20;

  private static final long FULL_BYTES = 96 << 20;
  private static final int SMALL_BYTES = 16 << 10;

  private SizeLimits() {}

  static void check(CatalogSnapshot base, Change change) {
    requireReadable(change);
    long growth = 0;
    for (Map.Entry<String, Optional<JsonNode>> write : change.writes().entrySet()) {
      String key = write.getKey();
      Versioned old = base.entries().get(key);
      long before = old == null ? 0 : old.bytes();
      long after = write.getValue().map(value -> Json.write(value).length).orElse(0);
      if (after > Math.max(before + SMALL_BYTES, MAX_VALUE_BYTES)) {
        throw exceeded("a definition may take at most " + (MAX_VALUE_BYTES >> 20) + " MB");
      }
      growth += key.startsWith(Change.UNCOUNTED) ? 0 : after - before;
    }
    long limit = growth > SMALL_BYTES ? NEARLY_FULL_BYTES : FULL_BYTES;
    if (growth > 0 && base.bytes() + growth > limit) {
      throw exceeded(
          "the catalog would pass %d MB: drop jobs, views or comments with long texts"
              .formatted(limit >> 20));
    }
  }

  /**
   * Values are as deeply nested as in an entry that replaces them, and under their keys as in a
   * checkpoint. One parser reads all, since each copies the table of the names that others have
   * met.
   */
  private static void requireReadable(Change change) {
    if (change.isEmpty()) {
      return;
    }
    Map<String, JsonNode> values = new HashMap<>();
    change.writes().forEach((key, value) -> value.ifPresent(json -> values.put(key, json)));
    try {
      Sealed.read(Sealed.write(List.of(List.of(List.of(values)))), JsonNode.class, "");
    } catch (SqlException | UncheckedIOException e) {
      throw exceeded("a definition is too deeply nested, or has too long a name, to be stored");
    }
  }

  private static SqlException exceeded(String message) {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
  }
}
