package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;

/**
 * Format 1 judged a daily limit by the user's usage, and kept reservations there. This drops those,
 * and gives each such day the entry of spending that limits now go by.
 */
final class UsageUpgrade {
  private static final String PREFIX = "usage/";

  private UsageUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    Change change = Change.NONE;
    for (var entry : old.list(PREFIX, ObjectNode.class).entrySet()) {
      ObjectNode usage = entry.getValue();
      if (usage.has("ceilings")) {
        change = change.put(PREFIX + entry.getKey(), usage.deepCopy().without("ceilings"));
      }
      String day = usage.path("day").asText();
      String user = usage.path("user").asText();
      String spending = "spending/%s/0-%s".formatted(day, user);
      if (usage.path("salt").asLong() == 0 && old.get(spending, ObjectNode.class).isEmpty()) {
        double cost =
            usage
                .path("byProcess")
                .valueStream()
                .flatMap(JsonNode::valueStream)
                .mapToDouble(model -> model.path("cost").asDouble())
                .sum();
        change =
            change.put(
                spending,
                ImmutableMap.of(
                    "of", ImmutableMap.of("day", day, "role", user),
                    "spent", ImmutableMap.of(0L, cost),
                    "ceilings", ImmutableMap.of()));
      }
    }
    return change;
  }
}
