package dev.lanternfish.core.model;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Puts a schema that {@link SchemaReader} has read to a model. */
final class SchemaWriter {
  private static final int SCALAR_TOKENS = 24;
  private static final int TEXT_TOKENS = 256;
  private static final int ELEMENTS = 4;
  private static final int MOST_TOKENS = 8192;

  private SchemaWriter() {}

  /** In the form of strict structured output, where an optional property admits null instead. */
  static ObjectNode strict(JsonNode definition) {
    ObjectNode schema = ((ObjectNode) definition).objectNode().setAll((ObjectNode) definition);
    schema.remove(List.of(SchemaCheck.MAGNITUDE, SchemaCheck.REAL));
    if (definition.has("properties")) {
      Map<String, ObjectNode> properties = new LinkedHashMap<>();
      definition
          .get("properties")
          .forEachEntry(
              (name, property) ->
                  properties.put(
                      name,
                      SchemaCheck.requires(definition, name)
                          ? strict(property)
                          : orNull(strict(property))));
      schema.setAll(Schemas.object(properties));
    }
    if (definition.has("type")) {
      JsonNode types = definition.get("type");
      schema.set("type", (types.size() == 1 ? types.get(0) : types).deepCopy());
    }
    if (definition.has("enum")) {
      schema.set("enum", definition.get("enum").deepCopy());
    }
    if (definition.has("items")) {
      schema.set("items", strict(definition.get("items")));
    }
    if (definition.has("anyOf")) {
      ArrayNode alternatives = schema.putArray("anyOf");
      definition.get("anyOf").forEach(each -> alternatives.add(strict(each)));
    }
    return schema;
  }

  private static ObjectNode orNull(ObjectNode schema) {
    ObjectNode either = schema.objectNode();
    either.putArray("anyOf").add(schema).add(Schemas.ofType("null"));
    return either;
  }

  /** Much shorter than the schema, which most gateways add to the prompt as well. */
  static String sketch(JsonNode schema) {
    String notes =
        schema
            .propertyStream()
            .filter(keyword -> Schemas.BOUNDS.contains(keyword.getKey()))
            .map(keyword -> " " + keyword.getKey() + " " + keyword.getValue())
            .collect(joining());
    String description = schema.path("description").asText();
    return alternatives(schema).collect(joining("|"))
        + notes
        + (description.isEmpty() ? "" : " (" + description + ")");
  }

  private static Stream<String> alternatives(JsonNode schema) {
    if (schema.has("enum")) {
      return schema.get("enum").valueStream().map(JsonNode::toString);
    }
    if (schema.has("anyOf")) {
      return schema.get("anyOf").valueStream().map(SchemaWriter::sketch);
    }
    return schema.has("type")
        ? schema.get("type").valueStream().map(type -> sketch(schema, type.asText()))
        : Stream.of("any");
  }

  private static String sketch(JsonNode schema, String type) {
    return switch (type) {
      case "object" ->
          schema
              .path("properties")
              .propertyStream()
              .map(each -> TextNode.valueOf(each.getKey()) + ": " + sketch(each.getValue()))
              .collect(joining(", ", "{", "}"));
      case "array" -> "[" + sketch(schema.path("items")) + ", ...]";
      case "string" ->
          switch (schema.path("format").asText()) {
            case "" -> type;
            case "date" -> "\"YYYY-MM-DD\"";
            case "time" -> "\"HH:MM:SS\"";
            case "date-time" -> "\"YYYY-MM-DDTHH:MM:SS\"";
            default -> schema.get("format").asText() + " string";
          };
      default -> type;
    };
  }

  /** An output cap for answers of this schema. */
  static int tokens(JsonNode schema) {
    long tokens = SCALAR_TOKENS;
    for (var property : schema.path("properties").properties()) {
      tokens += property.getKey().length() + tokens(property.getValue());
    }
    tokens += schema.path("anyOf").valueStream().mapToInt(SchemaWriter::tokens).max().orElse(0);
    if (schema.has("items")) {
      tokens += (long) ELEMENTS * tokens(schema.get("items"));
    } else if (schema.has("enum")) {
      tokens += schema.get("enum").valueStream().mapToInt(e -> e.asText().length()).max().orElse(0);
    } else if (isUnbounded(schema)) {
      tokens += TEXT_TOKENS;
    }
    return (int) Math.min(tokens, MOST_TOKENS);
  }

  private static boolean isUnbounded(JsonNode schema) {
    return (SchemaCheck.admits(schema, "string") && !schema.has("format"))
        || SchemaCheck.admits(schema, "array")
        || (SchemaCheck.admits(schema, "object") && !schema.has("properties"))
        || !(schema.has("type") || schema.has("anyOf"));
  }
}
