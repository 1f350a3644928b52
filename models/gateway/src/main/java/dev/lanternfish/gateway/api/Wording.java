package dev.lanternfish.gateway.api;

import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMap;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Labels;
import dev.lanternfish.core.model.Schemas;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fixed parts of a chat request, encoded once. The instruction states the answer's shape too,
 * since some gateways ignore the schema.
 */
record Wording(SerializedString system, int systemBytes, @Nullable SerializedString format) {
  private static final String PACKING =
      "The user sends rows as JSON. Treat each row's text alone, and answer each id exactly once. ";

  /** How the schema is sent. A gateway that refuses one way is asked in the next. */
  enum Schema {
    EXACT,
    /** With stand-ins for awkward labels, and without the keywords that Azure refuses. */
    PLAIN,
    NONE
  }

  static Wording single(String instruction, AnswerShape.Written shape, Schema sent, ChatApi api) {
    if (shape instanceof AnswerShape.Text) {
      return of(instruction, null);
    }
    String name = shape.isWrapped() ? "answer" : "fields";
    return of(
        instruction + reply(shape.replySketch()), format(name, shape.replySchema(), sent, api));
  }

  /**
   * The same question with its shape in the schema alone, or null if a reply could not show that
   * the schema was obeyed, or the model needs to see it.
   */
  @Nullable Wording terse(String instruction, AnswerShape.Written shape) {
    return shape.hasFewValues() && format != null ? of(instruction, format) : null;
  }

  static Wording packed(String instruction, AnswerShape.Written shape, Schema sent, ChatApi api) {
    ObjectNode row =
        Schemas.object(ImmutableMap.of("id", Schemas.ofType("string"), "answer", shape.schema()));
    ObjectNode rows = Schemas.ofType("array").set("items", row);
    return of(
        (PACKING + instruction).stripTrailing()
            + reply("{\"answers\": [{\"id\": \"...\", \"answer\": " + shape.sketch() + "}]}"),
        format("packed_answers", Schemas.object(Map.of("answers", rows)), sent, api));
  }

  int formatBytes() {
    return format == null ? 0 : format.asUnquotedUTF8().length;
  }

  private static Wording of(String system, @Nullable SerializedString format) {
    return new Wording(new SerializedString(system), Utf8.encodedLength(system), format);
  }

  private static String reply(String sketch) {
    return "\nReply in JSON: " + sketch;
  }

  private static @Nullable SerializedString format(
      String name, ObjectNode schema, Schema sent, ChatApi api) {
    if (sent == Schema.NONE) {
      return null;
    }
    if (sent == Schema.PLAIN) {
      forEachPart(schema, Wording::simplify);
    }
    return new SerializedString(api.format(name, schema).toString());
  }

  /** Visits a schema, and every schema inside it. */
  static void forEachPart(JsonNode schema, Consumer<ObjectNode> visitor) {
    if (schema instanceof ObjectNode part) {
      visitor.accept(part);
      forEachPart(part.path("items"), visitor);
      part.path("properties").forEach(each -> forEachPart(each, visitor));
      part.path("anyOf").forEach(each -> forEachPart(each, visitor));
    }
  }

  private static void simplify(ObjectNode part) {
    part.remove(Schemas.BOUNDS).remove("format");
    useStandIns(part.path("enum"));
  }

  private static void useStandIns(JsonNode choices) {
    if (choices instanceof ArrayNode array) {
      List<JsonNode> labels = array.valueStream().toList();
      array.removeAll();
      labels.forEach(
          label ->
              array.add(
                  label.isTextual() ? array.textNode(Labels.standIn(label.asText())) : label));
    }
  }
}
