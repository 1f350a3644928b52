package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Floats;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A kind of answer: how to ask for it, our own check of it, since gateways may ignore schemas, and
 * the bytes in which it is stored and passed between nodes.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface AnswerShape {
  /** The SQL value of a stored answer. */
  default Object decode(byte[] stored) {
    return new String(stored, UTF_8);
  }

  /** False for what was stored as an answer under a laxer check, and is none. */
  default boolean isAnswer(byte[] stored) {
    return true;
  }

  /** Whether an answer is one of a few, so that two can be compared for equality. */
  default boolean hasFewValues() {
    return this instanceof Label
        || this instanceof LabelSet
        || this instanceof YesNo
        || this instanceof Score;
  }

  /** What a chat model writes. */
  sealed interface Written extends AnswerShape
      permits Text, YesNo, Label, LabelSet, Fields, Score, Document, FusedQuestions {
    /** The JSON schema of one answer. */
    ObjectNode schema();

    /** One answer as an instruction shows it. */
    String sketch();

    /** A reply is an object, so any other answer is its field {@code answer}. */
    default boolean isWrapped() {
      ObjectNode schema = schema();
      return !(schema.has("properties") && schema.path("type").isTextual());
    }

    /** The schema of a reply that holds only this answer. */
    default ObjectNode replySchema() {
      return isWrapped() ? Schemas.object(Map.of("answer", schema())) : schema();
    }

    default String replySketch() {
      return isWrapped() ? "{\"answer\": " + sketch() + "}" : sketch();
    }

    /** The answer's stored form, or null if it is no answer of this shape. */
    byte @Nullable [] encode(JsonNode answer);
  }

  /** Prose, stored as UTF-8. */
  record Text() implements Written {
    /**
     * Starts an empty answer, and those with markers that releases up to 0.5.0 stored. It is no
     * part of the answer, and no text has this character.
     */
    private static final String MARK = "\0";

    /** The stored form of an answer that is rightly empty. */
    public static byte[] empty() {
      return MARK.getBytes(UTF_8);
    }

    @Override
    public ObjectNode schema() {
      return Schemas.ofType("string");
    }

    @Override
    public String sketch() {
      return "\"...\"";
    }

    @Override
    public byte @Nullable [] encode(JsonNode answer) {
      if (!answer.isTextual() || answer.textValue().isBlank()) {
        return null;
      }
      return Jsonb.withoutNul(answer.textValue()).getBytes(UTF_8);
    }

    @Override
    public Object decode(byte[] stored) {
      String text = new String(stored, UTF_8);
      return text.startsWith(MARK) ? text.substring(MARK.length()) : text;
    }

    @Override
    public boolean isAnswer(byte[] stored) {
      return !new String(stored, UTF_8).isBlank();
    }
  }

  record YesNo() implements Written {
    @Override
    public ObjectNode schema() {
      return Schemas.ofType("boolean");
    }

    @Override
    public String sketch() {
      return "true or false";
    }

    @Override
    public byte @Nullable [] encode(JsonNode answer) {
      return switch (answer.isBoolean() ? answer.asText() : Labels.fold(answer.asText(""))) {
        case "true", "yes" -> new byte[] {1};
        case "false", "no" -> new byte[] {0};
        default -> null;
      };
    }

    @Override
    public Object decode(byte[] stored) {
      return stored[0] == 1;
    }
  }

  record Label(List<String> labels) implements Written {
    private static final int MOST_SKETCHED = 4;

    @Override
    public ObjectNode schema() {
      return Schemas.oneOf(labels);
    }

    /** A longer list is in the instruction already. */
    @Override
    public String sketch() {
      return labels.size() > MOST_SKETCHED
          ? "\"the label\""
          : String.join("|", labels.stream().map(each -> "" + TextNode.valueOf(each)).toList());
    }

    @Override
    public byte @Nullable [] encode(JsonNode answer) {
      String label = Labels.match(labels, answer);
      return label == null ? null : label.getBytes(UTF_8);
    }

    @Override
    public Object decode(byte[] stored) {
      return new String(stored, 0, Confidence.lengthOfValue(stored), UTF_8);
    }
  }

  /** Any of the labels, stored as a JSON array that has each once, in their given order. */
  record LabelSet(List<String> labels) implements Written {
    @Override
    public ObjectNode schema() {
      return Schemas.ofType("array").set("items", Schemas.oneOf(labels));
    }

    @Override
    public String sketch() {
      return "[\"a label\", ...]";
    }

    @Override
    public byte @Nullable [] encode(JsonNode answer) {
      List<@Nullable String> given = new ArrayList<>();
      answer.forEach(element -> given.add(Labels.match(labels, element)));
      return !answer.isArray() || given.contains(null)
          ? null
          : Json.write(labels.stream().filter(given::contains).toList());
    }

    @Override
    public Object decode(byte[] stored) {
      return List.of(Json.read(stored, String[].class));
    }
  }

  /** An object of texts or nulls, stored as the text of a jsonb. */
  record Fields(List<String> names) implements Written {
    @Override
    public ObjectNode schema() {
      Map<String, ObjectNode> properties = new LinkedHashMap<>();
      names.forEach(name -> properties.put(name, Schemas.orNull("string")));
      return Schemas.object(properties);
    }

    @Override
    public String sketch() {
      return "{\"the field\": \"...\", ...}";
    }

    /** Without a schema, models leave a missing field out and write a number bare. */
    @Override
    public byte @Nullable [] encode(JsonNode answer) {
      if (!answer.isObject() || answer.propertyStream().anyMatch(this::isUnknown)) {
        return null;
      }
      ObjectNode fields = ((ObjectNode) answer).objectNode();
      for (String name : names) {
        JsonNode value = answer.hasNonNull(name) ? answer.get(name) : NullNode.getInstance();
        if (value.isContainerNode()) {
          return null;
        }
        fields.set(name, value.isNull() ? value : TextNode.valueOf(SchemaCheck.textOf(value)));
      }
      return answer.isEmpty() ? null : Jsonb.print(fields).getBytes(UTF_8);
    }

    private boolean isUnknown(Map.Entry<String, JsonNode> field) {
      return !names.contains(field.getKey());
    }
  }

  /** A whole number from 0 to 100, stored as one byte. */
  record Score() implements Written {
    private static final JsonNode DEFINITION =
        SchemaReader.read("{\"type\": \"integer\", \"minimum\": 0, \"maximum\": 100}");

    @Override
    public ObjectNode schema() {
      return SchemaWriter.strict(DEFINITION);
    }

    @Override
    public String sketch() {
      return "integer";
    }

    @Override
    public byte @Nullable [] encode(JsonNode answer) {
      JsonNode score = SchemaCheck.fit(DEFINITION, answer);
      return score == null ? null : new byte[] {(byte) score.intValue()};
    }

    @Override
    public Object decode(byte[] stored) {
      return (long) stored[0];
    }
  }

  /** JSON that fits a schema, stored as the text of a jsonb. */
  record Document(JsonNode definition) implements Written {
    private static final Pattern BEYOND_A_REAL = Pattern.compile("(?<!\\d)\\d{39}");

    /**
     * A float8 column has the same key as a real one, and may have stored what that cannot hold.
     */
    @Override
    public boolean isAnswer(byte[] stored) {
      return definition.findValue(SchemaCheck.REAL) == null
          || !BEYOND_A_REAL.matcher(new String(stored, UTF_8)).find()
          || SchemaCheck.fit(definition, Json.read(stored, JsonNode.class)) != null;
    }

    @Override
    public ObjectNode schema() {
      return SchemaWriter.strict(definition);
    }

    @Override
    public String sketch() {
      return SchemaWriter.sketch(definition);
    }

    @Override
    public byte @Nullable [] encode(JsonNode answer) {
      JsonNode document = SchemaCheck.fit(definition, answer);
      return document == null ? null : Jsonb.print(document).getBytes(UTF_8);
    }
  }

  /** An embedding, stored as little-endian floats. */
  record Vector() implements AnswerShape {
    @Override
    public Object decode(byte[] stored) {
      return new Floats(stored);
    }

    /** A vector needs a direction: finite numbers, not all zero. */
    @Override
    public boolean isAnswer(byte[] stored) {
      FloatBuffer floats = floats(stored);
      int largest = 0;
      for (int i = 0; i < floats.limit(); i++) {
        largest = Math.max(largest, Float.floatToRawIntBits(floats.get(i)) & Integer.MAX_VALUE);
      }
      return largest > 0 && Float.isFinite(Float.intBitsToFloat(largest));
    }

    private static FloatBuffer floats(byte[] stored) {
      return ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    }
  }
}
