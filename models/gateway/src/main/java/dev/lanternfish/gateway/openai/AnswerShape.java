package dev.lanternfish.gateway.openai;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A kind of answer: its JSON schema, and our own check of it, since gateways may ignore schemas.
 */
sealed interface AnswerShape {
  ObjectNode schema();

  /** The answer's stored form, or null if it does not fit the schema. */
  Result.@Nullable Value validate(JsonNode answer);

  static ObjectNode ofType(String type) {
    return JsonNodeFactory.instance.objectNode().put("type", type);
  }

  /** Strict mode wants every property required and no others allowed. */
  static ObjectNode object(Map<String, ObjectNode> properties) {
    ObjectNode schema = ofType("object");
    schema.putObject("properties").setAll(properties);
    properties.keySet().forEach(schema.putArray("required")::add);
    return schema.put("additionalProperties", false);
  }

  /** PostgreSQL's text cannot hold U+0000, which a model's JSON can. */
  private static String withoutNul(String text) {
    return text.replace('\0', '\uFFFD');
  }

  record Text() implements AnswerShape {
    @Override
    public ObjectNode schema() {
      return ofType("string");
    }

    @Override
    public Result.@Nullable Value validate(JsonNode answer) {
      return answer.isTextual()
          ? new Result.Value(withoutNul(answer.textValue()).getBytes(UTF_8))
          : null;
    }
  }

  record YesNo() implements AnswerShape {
    @Override
    public ObjectNode schema() {
      return ofType("boolean");
    }

    @Override
    public Result.@Nullable Value validate(JsonNode answer) {
      return answer.isBoolean()
          ? new Result.Value(new byte[] {(byte) (answer.booleanValue() ? 1 : 0)})
          : null;
    }
  }

  record Label(List<String> labels) implements AnswerShape {
    @Override
    public ObjectNode schema() {
      ObjectNode schema = ofType("string");
      labels.forEach(schema.putArray("enum")::add);
      return schema;
    }

    @Override
    public Result.@Nullable Value validate(JsonNode answer) {
      return answer.isTextual() && labels.contains(answer.textValue())
          ? new Result.Value(answer.textValue().getBytes(UTF_8))
          : null;
    }
  }

  record Fields(List<String> names) implements AnswerShape {
    private static final Comparator<String> JSONB_KEY_ORDER =
        Comparator.comparing(
            name -> name.getBytes(UTF_8),
            Comparator.<byte[]>comparingInt(name -> name.length)
                .thenComparing(Arrays::compareUnsigned));

    @Override
    public ObjectNode schema() {
      ObjectNode textOrNull = JsonNodeFactory.instance.objectNode();
      textOrNull.putArray("type").add("string").add("null");
      Map<String, ObjectNode> properties = new LinkedHashMap<>();
      names.forEach(name -> properties.put(name, textOrNull));
      return object(properties);
    }

    @Override
    public Result.@Nullable Value validate(JsonNode answer) {
      if (!answer.isObject() || answer.size() != names.size()) {
        return null;
      }
      StringJoiner jsonb = new StringJoiner(", ", "{", "}");
      for (String name : names.stream().sorted(JSONB_KEY_ORDER).toList()) {
        JsonNode value = answer.path(name);
        if (value.isTextual()) {
          value = TextNode.valueOf(withoutNul(value.textValue()));
        } else if (!value.isNull()) {
          return null;
        }
        jsonb.add(TextNode.valueOf(name) + ": " + value);
      }
      return new Result.Value(jsonb.toString().getBytes(UTF_8));
    }
  }
}
