package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Brings models to format 2. Each keeps what its stored answers' keys hold, and the oldest of each
 * kind, which was the default by position, is marked as such.
 */
final class ModelUpgrade {
  private ModelUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    List<ObjectNode> models =
        old.list(Keyspace.MODELS.key(""), ObjectNode.class).values().stream()
            .sorted(Comparator.comparingLong(model -> model.path("position").asLong()))
            .toList();
    Set<String> kinds = new HashSet<>();
    Change change = Change.NONE;
    for (ObjectNode model : models) {
      JsonNode options = model.path("options");
      String gateway = Keyspace.GATEWAYS.key(options.path("gateway").asText());
      String url = old.get(gateway, ObjectNode.class).orElseThrow().path("url").asText();
      ObjectNode upgraded = model.deepCopy().without("position");
      upgraded.putPOJO(
          "origin",
          new Model.Origin(
              url,
              options.path("max_output_tokens").asInt(),
              options.path("pack_rows").asInt(1),
              model.path("cacheGeneration").asLong()));
      upgraded.put(
          "defaultOfKind", kinds.add(options.path("kind").asText("chat").toLowerCase(Locale.ROOT)));
      change = change.put(Keyspace.MODELS.key(model.path("name").asText()), upgraded);
    }
    return change;
  }
}
