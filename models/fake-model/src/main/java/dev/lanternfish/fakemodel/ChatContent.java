package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lanternfish.core.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** What the model writes about a text: prose, or JSON that fits a schema. */
final class ChatContent {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ChatContent() {}

  static String of(JsonNode schema, String text, Question question, Behavior behavior)
      throws IOException {
    if (schema.isMissingNode()) {
      return question.addRow(text).text(behavior.answerTokens)
          + (question.markers.contains(Marker.NULROW) ? "\0" : "");
    }
    checkArgument(
        schema.path("type").asText().equals("object"), "the schema's root must be an object");
    if (schema.at("/properties/q1").has("description")
        && schema.at("/properties/q2").has("description")) {
      return Json.MAPPER.writeValueAsString(
          fused(schema, question.addRow(text), question, behavior));
    }
    JsonNode answer =
        schema.at("/properties/answers/items/properties").has("id") && text.startsWith("{")
            ? packed(schema, text, question, behavior)
            : fill(schema, "A", question.addRow(text), behavior);
    return question.markers.contains(Marker.OFFSCHEMAROW)
        ? "{\"answer\":17.5}"
        : Json.MAPPER.writeValueAsString(answer);
  }

  /** Each question gets the answer that it would get alone. */
  private static JsonNode fused(
      JsonNode schema, Answers answers, Question question, Behavior behavior) {
    ObjectNode reply = NODES.objectNode();
    for (var part : schema.path("properties").properties()) {
      if (question.markers.contains(Marker.OFFSCHEMAROW) && !admits(part.getValue(), "string")) {
        reply.putObject(part.getKey()).put("answer", 17.5);
      } else if (!ModelService.happens(behavior.sharePartsMissing)) {
        reply.set(part.getKey(), fill(part.getValue(), "A", answers, behavior));
      }
    }
    return reply;
  }

  private static JsonNode packed(JsonNode schema, String text, Question question, Behavior behavior)
      throws IOException {
    JsonNode answerSchema = schema.at("/properties/answers/items/properties/answer");
    List<ObjectNode> answers = new ArrayList<>();
    for (JsonNode row : Json.MAPPER.readTree(text).path("rows")) {
      checkArgument(row.has("id") && row.has("text"), "a packed row lacks id or text");
      ObjectNode answer = NODES.objectNode().set("id", row.get("id"));
      answers.add(
          answer.set(
              "answer",
              fill(answerSchema, "A", question.addRow(row.get("text").asText()), behavior)));
    }
    checkArgument(
        !answers.isEmpty() && answerSchema.isObject(),
        "packed_answers needs rows and a schema for answers[].answer");
    Collections.shuffle(answers, ThreadLocalRandom.current());
    if (answers.size() > Math.max(1, behavior.safePackRows)
        && ModelService.happens(behavior.shareSwapped)) {
      answers.getLast().set("id", answers.getFirst().replace("id", answers.getLast().get("id")));
    }
    if (ModelService.happens(behavior.shareMixedUp)) {
      answers.getLast().set("id", answers.getFirst().get("id"));
    }
    return NODES.objectNode().set("answers", NODES.arrayNode().addAll(answers));
  }

  private static JsonNode fill(JsonNode schema, String prefix, Answers answers, Behavior behavior) {
    for (JsonNode alternative : schema.path("anyOf")) {
      if (!admits(alternative, "null")) {
        return fill(alternative, prefix, answers, behavior);
      }
    }
    if (!schema.path("enum").isEmpty()) {
      List<JsonNode> options = schema.get("enum").valueStream().toList();
      List<String> labels = Lists.transform(options, JsonNode::asText);
      return options.get(
          Labelling.choose(answers, labels, options.indexOf(answers.choice(options)), behavior));
    }
    if (admits(schema, "boolean")) {
      int hashed = answers.yes(behavior.truePercent) ? 1 : 0;
      return NODES.booleanNode(
          Labelling.choose(answers, List.of("false", "true"), hashed, behavior) == 1);
    }
    if (admits(schema, "object")) {
      ObjectNode object = NODES.objectNode();
      schema
          .path("properties")
          .forEachEntry(
              (name, property) -> object.set(name, fill(property, name + ":", answers, behavior)));
      return object;
    }
    if (admits(schema, "array")) {
      return NODES.arrayNode().add(fill(schema.path("items"), prefix, answers, behavior));
    }
    if (admits(schema, "integer") || admits(schema, "number")) {
      return NODES.numberNode(answers.number() % 100);
    }
    String format = schema.path("format").asText();
    if (format.startsWith("date")) {
      return NODES.textNode(answers.date() + (format.equals("date") ? "" : "T12:00:00Z"));
    }
    return NODES.textNode(
        prefix.equals("A") ? answers.text(behavior.answerTokens) : answers.prefixed(prefix));
  }

  private static boolean admits(JsonNode schema, String type) {
    JsonNode types = schema.path("type");
    return types.isArray()
        ? types.valueStream().anyMatch(each -> each.asText().equals(type))
        : types.asText().equals(type);
  }
}
