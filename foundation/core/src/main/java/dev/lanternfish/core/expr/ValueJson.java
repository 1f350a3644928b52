package dev.lanternfish.core.expr;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.airlift.slice.Slices;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constant in a plan's JSON, bit for bit. */
final class ValueJson {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ValueJson() {}

  static JsonNode write(SqlType type, @Nullable Object value) {
    if (value == null) {
      return NODES.nullNode();
    }
    return switch (type.layout()) {
      case BOOLEAN -> NODES.booleanNode((Boolean) value);
      case LONG -> NODES.numberNode((Long) value);
      case DOUBLE -> NODES.numberNode(Double.doubleToLongBits((Double) value));
      case BYTES ->
          NODES.textNode(Base64.getEncoder().encodeToString(Values.encode(value).getBytes()));
      case ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        ((List<?>) value).forEach(element -> array.add(write(type.elementType(), element)));
        yield array;
      }
    };
  }

  static @Nullable Object read(SqlType type, JsonNode json) {
    if (json.isNull()) {
      return null;
    }
    return switch (type.layout()) {
      case BOOLEAN -> json.asBoolean();
      case LONG -> json.asLong();
      case DOUBLE -> Double.longBitsToDouble(json.asLong());
      case BYTES ->
          Values.decode(type, Slices.wrappedBuffer(Base64.getDecoder().decode(json.asText())));
      case ARRAY -> json.valueStream().map(element -> read(type.elementType(), element)).toList();
    };
  }
}
