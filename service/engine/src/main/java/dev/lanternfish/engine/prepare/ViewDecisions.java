package dev.lanternfish.engine.prepare;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the strategies of a materialized view decided at its last refresh, and decide at this one.
 * They commit with the view's rows, so a refresh that rolls back leaves none.
 */
public final class ViewDecisions {
  private final Map<String, JsonNode> last;
  private final Map<String, JsonNode> made = new TreeMap<>();

  public ViewDecisions(Map<String, JsonNode> last) {
    this.last = last;
  }

  public <D> Optional<D> last(String name, Class<D> type) {
    return Optional.ofNullable(last.get(name)).map(json -> Json.MAPPER.convertValue(json, type));
  }

  public void put(String name, Record decision) {
    made.put(name, Json.MAPPER.valueToTree(decision));
  }

  /** For the next refresh. One that decides nothing, as WITH NO DATA, passes the last ones on. */
  public Map<String, JsonNode> toKeep() {
    return made.isEmpty() ? last : made;
  }
}
