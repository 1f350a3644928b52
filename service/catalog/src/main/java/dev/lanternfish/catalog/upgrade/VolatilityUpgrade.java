package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;

/**
 * Makes the functions of 0.2.0, which recorded no volatility, volatile. Only that release stored
 * dependencies without {@code types}. A later grant or rename added that field, so any other
 * function that looks stable is marked as unconfirmed.
 */
final class VolatilityUpgrade {
  private VolatilityUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    String prefix = Keyspace.RELATIONS.key("");
    Change change = Change.NONE;
    for (var entry : old.list(prefix, ObjectNode.class).entrySet()) {
      JsonNode body = entry.getValue().path("body");
      if (body.has("parameters") && !body.path("unstable").asBoolean()) {
        boolean undeclared =
            Streams.stream(body.path("query").path("dependencies"))
                .anyMatch(on -> !on.has("types"));
        ObjectNode function = entry.getValue().deepCopy();
        function.withObjectProperty("body").put(undeclared ? "unstable" : "unconfirmed", true);
        change = change.put(prefix + entry.getKey(), function);
      }
    }
    return change;
  }
}
