package dev.lanternfish.tables.outside;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Heap;
import dev.lanternfish.core.SqlException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;

/** Parses a catalog's reply as it arrives, and fails with 53200 before it fills the heap. */
final class CatalogReply {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .visibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
          .build();

  static {
    RESTSerializers.registerAll(MAPPER);
  }

  /** The fields of a table's metadata that tell of other snapshots than the current one. */
  static final Set<String> HISTORY =
      Set.of("refs", "snapshot-log", "metadata-log", "statistics", "partition-statistics");

  /** The heap that a value takes beside its text, in the tree and then in Iceberg's objects. */
  private static final int VALUE_BYTES = 150;

  private final JsonParser json;
  private final boolean withHistory;
  private final Heap.Claim memory;

  private CatalogReply(JsonParser json, boolean withHistory, Heap.Claim memory) {
    this.json = json;
    this.withHistory = withHistory;
    this.memory = memory;
  }

  static <T> T read(InputStream body, Class<T> type, boolean withHistory) throws IOException {
    try (JsonParser json = MAPPER.createParser(body);
        var memory = new Heap.Claim()) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("the reply is no JSON object");
      }
      JsonNode reply = new CatalogReply(json, withHistory, memory).object();
      // Iceberg's client would drop them.
      if (reply.path("read-restrictions").valueStream().anyMatch(CatalogReply::restricts)) {
        throw SqlException.unsupported("a table whose catalog requires a row filter or a mask");
      }
      // The mapper would copy the tree.
      return type == LoadTableResponse.class
          ? type.cast(LoadTableResponseParser.fromJson(reply))
          : MAPPER.treeToValue(reply, type);
    }
  }

  private static boolean restricts(JsonNode rule) {
    return rule.isContainerNode() ? !rule.isEmpty() : !rule.isNull() && !rule.asBoolean();
  }

  private JsonNode value() throws IOException {
    memory.add(VALUE_BYTES + json.getTextLength());
    return switch (json.currentToken()) {
      case START_OBJECT -> object();
      case START_ARRAY -> {
        ArrayNode items = MAPPER.createArrayNode();
        while (json.nextToken() != JsonToken.END_ARRAY) {
          items.add(value());
        }
        yield items;
      }
      default -> MAPPER.readTree(json);
    };
  }

  private ObjectNode object() throws IOException {
    boolean trims =
        !withHistory
            && json.getParsingContext().getNestingDepth() == 2
            && "metadata".equals(json.currentName());
    ObjectNode fields = MAPPER.createObjectNode();
    while (json.nextValue() != JsonToken.END_OBJECT) {
      String name = json.currentName();
      if (trims && HISTORY.contains(name)) {
        json.skipChildren();
      } else if (trims
          && name.equals("snapshots")
          && json.isExpectedStartArrayToken()
          && fields.get("current-snapshot-id") instanceof JsonNode id) {
        fields.set(name, onlySnapshot(id.asLong()));
      } else {
        fields.set(name, value());
      }
    }
    return fields;
  }

  private ArrayNode onlySnapshot(long id) throws IOException {
    ArrayNode kept = MAPPER.createArrayNode();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      JsonNode snapshot = MAPPER.readTree(json);
      if (snapshot.path("snapshot-id").asLong() == id) {
        kept.removeAll().add(snapshot);
      }
    }
    return kept;
  }
}
