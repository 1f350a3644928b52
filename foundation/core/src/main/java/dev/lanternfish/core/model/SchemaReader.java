package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.Set;

/**
 * Reads a user's JSON schema into the form that {@link SchemaCheck} takes: references inlined,
 * {@code type} always a list, and no keyword that would go unchecked. Checking runs on the thread
 * that serves every statement's calls, so recursion and patterns are refused.
 */
final class SchemaReader {
  private static final int MAX_DEPTH = 20;
  private static final int MAX_PARTS = 5000;
  private static final int MAX_CHARACTERS = 1 << 20;
  private static final Set<String> TYPES =
      Set.of("object", "array", "string", "number", "integer", "boolean", "null");
  private static final Set<String> NESTING = Set.of("properties", "items", "anyOf");
  private static final Set<String> NOTES =
      Set.of(
          "$schema",
          "$id",
          "$comment",
          "$defs",
          "definitions",
          "title",
          "default",
          "examples",
          "deprecated",
          "additionalProperties");

  private final JsonNode root;
  private int parts;
  private long characters;

  private SchemaReader(JsonNode root) {
    this.root = root;
  }

  static ObjectNode read(String text) {
    try {
      JsonNode root =
          Json.MAPPER.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(text);
      require(UTF_8.newEncoder().canEncode(root.toString()), "has half of a surrogate pair");
      return new SchemaReader(root).read(root, 0);
    } catch (JsonProcessingException e) {
      throw invalid("is not JSON: " + e.getOriginalMessage());
    }
  }

  private ObjectNode read(JsonNode given, int depth) {
    if (depth > MAX_DEPTH || ++parts > MAX_PARTS) {
      throw SqlException.unsupported(
          "a schema that refers to itself, or has over %d levels or %d parts"
              .formatted(MAX_DEPTH, MAX_PARTS));
    }
    require(characters <= MAX_CHARACTERS, "is over 1 MB once its references are filled in");
    require(given.isObject(), "must be a JSON object, as must each of its parts");
    ObjectNode schema = JsonNodeFactory.instance.objectNode();
    given.forEachEntry(
        (keyword, value) -> {
          ObjectNode part = schema.objectNode();
          add(part, keyword, value, depth + 1);
          merge(part, schema);
        });
    // Each alternative would keep, and ask for, only its own properties.
    if ((schema.has("properties") || hasProperties(schema.path("items")))
        && hasProperties(schema.path("anyOf"))) {
      throw SqlException.unsupported("a schema with properties both beside and inside anyOf");
    }
    if (!schema.has("type") && (schema.has("properties") || schema.has("items"))) {
      schema.putArray("type").add(schema.has("properties") ? "object" : "array");
    }
    if (given.path("additionalProperties").isObject()) {
      throw SqlException.unsupported("a schema for additionalProperties");
    }
    for (JsonNode name : schema.path("required")) {
      require(schema.path("properties").has(name.asText()), "requires the undefined " + name);
    }
    return schema;
  }

  private static boolean hasProperties(JsonNode schemas) {
    return schemas.findValue("properties") != null;
  }

  /** A reference brings its own keywords, and const stands for enum, so one can come twice. */
  private static void merge(ObjectNode part, ObjectNode schema) {
    part.forEachEntry(
        (keyword, value) -> {
          JsonNode earlier = schema.replace(keyword, value);
          if (earlier != null && !earlier.equals(value) && !keyword.equals("description")) {
            throw SqlException.unsupported(
                "a schema that gives \"%s\" two values, as beside $ref or const,"
                    .formatted(keyword));
          }
        });
  }

  private void add(ObjectNode schema, String keyword, JsonNode value, int depth) {
    if (!NOTES.contains(keyword) && !NESTING.contains(keyword)) {
      characters += value.toString().length();
    }
    switch (keyword) {
      case "$ref" -> {
        require(value.asText().matches("#(/.*)?"), "may refer only to its own parts");
        schema.setAll(read(root.at(value.asText().substring(1)), depth));
      }
      case "type" -> {
        ArrayNode types = value.isArray() ? (ArrayNode) value : schema.arrayNode().add(value);
        require(
            types.valueStream().allMatch(type -> TYPES.contains(type.asText())),
            "has the unknown type " + value);
        schema.set(keyword, types);
      }
      case "properties" -> {
        value.fieldNames().forEachRemaining(name -> characters += name.length());
        require(value.isObject(), "needs an object for properties");
        ObjectNode properties = schema.putObject(keyword);
        value.forEachEntry((name, property) -> properties.set(name, read(property, depth)));
      }
      case "items" -> schema.set(keyword, read(value, depth));
      case "anyOf" -> {
        ArrayNode alternatives = schema.putArray(keyword);
        list(keyword, value).forEach(each -> alternatives.add(read(each, depth)));
      }
      case "enum" -> schema.set(keyword, list(keyword, value));
      case "const" -> schema.putArray("enum").add(value);
      case "required" -> {
        require(value.isArray(), "needs a list for required");
        schema.set(keyword, value);
      }
      case SchemaCheck.REAL -> schema.put(keyword, true);
      case "description", "format", SchemaCheck.MAGNITUDE -> schema.put(keyword, value.asText());
      default -> {
        if (Schemas.BOUNDS.contains(keyword)) {
          require(
              value.isNumber() && Double.isFinite(value.asDouble()),
              "needs a number for " + keyword);
          schema.set(keyword, value);
        } else if (!NOTES.contains(keyword)) {
          throw SqlException.unsupported("the schema keyword \"" + keyword + "\"");
        }
      }
    }
  }

  private static JsonNode list(String keyword, JsonNode value) {
    require(value.isArray() && !value.isEmpty(), "needs a list for " + keyword);
    return value;
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw invalid(problem);
    }
  }

  private static SqlException invalid(String problem) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the schema " + problem);
  }
}
