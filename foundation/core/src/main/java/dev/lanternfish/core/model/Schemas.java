package dev.lanternfish.core.model;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builds JSON schemas within the subset that strict structured output allows. */
public final class Schemas {
  /** The keywords that bound a number, a text or a list. */
  public static final Set<String> BOUNDS =
      Set.of(
          "minimum",
          "maximum",
          "exclusiveMinimum",
          "exclusiveMaximum",
          "minLength",
          "maxLength",
          "minItems",
          "maxItems");

  private Schemas() {}

  public static ObjectNode ofType(String type) {
    return JsonNodeFactory.instance.objectNode().put("type", type);
  }

  static ObjectNode orNull(String type) {
    ObjectNode schema = JsonNodeFactory.instance.objectNode();
    schema.putArray("type").add(type).add("null");
    return schema;
  }

  static ObjectNode oneOf(List<String> labels) {
    ObjectNode schema = ofType("string");
    labels.forEach(schema.putArray("enum")::add);
    return schema;
  }

  /** Every property is required, and no other is allowed. */
  public static ObjectNode object(Map<String, ObjectNode> properties) {
    ObjectNode schema = ofType("object");
    schema.putObject("properties").setAll(properties);
    properties.keySet().forEach(schema.putArray("required")::add);
    return schema.put("additionalProperties", false);
  }
}
