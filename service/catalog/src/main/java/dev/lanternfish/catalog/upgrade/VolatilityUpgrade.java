package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;

/**
 * Makes the functions of 0.2.0, which recorded no volatility, volatile. Only that release stored
 * dependencies without {@code types}.
 */
final class VolatilityUpgrade {
  private VolatilityUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    String prefix = Keyspace.RELATIONS.key("");
    Change change = Change.NONE;
    for (var entry : old.list(prefix, ObjectNode.class).entrySet()) {
      JsonNode body = entry.getValue().path("body");
      if (body.has("parameters")
          && Streams.stream(body.path("query").path("dependencies"))
              .anyMatch(on -> !on.has("types"))) {
        ObjectNode function = entry.getValue().deepCopy();
        function.withObjectProperty("body").put("unstable", true);
        change = change.put(prefix + entry.getKey(), function);
      }
    }
    return change;
  }
}
