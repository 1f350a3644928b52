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

/** POST /v1/chat/completions. */
final class ChatEndpoint {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ChatEndpoint() {}

  static ObjectNode answer(JsonNode request, Question question, Behavior behavior)
      throws IOException {
    String text = null;
    long bytes = 0;
    for (JsonNode message : request.path("messages")) {
      String content = message.path("content").asText();
      bytes += Question.bytes(content);
      if (message.path("role").asText().equals("user")) {
        text = content;
      }
    }
    checkArgument(text != null, "no user message");
    question.inputTokens = Question.promptTokens(bytes, behavior);
    question.longestInputTokens = question.inputTokens;
    question.outputCap =
        request.path("max_completion_tokens").asLong(request.path("max_tokens").asLong());

    String content =
        content(request.path("response_format").path("json_schema"), text, question, behavior);
    ObjectNode reply =
        NODES
            .objectNode()
            .put("object", "chat.completion")
            .put("model", request.path("model").asText());
    ObjectNode choice =
        reply.putArray("choices").addObject().put("index", 0).put("finish_reason", "stop");
    ObjectNode message = choice.putObject("message").put("role", "assistant").putNull("refusal");
    boolean overCap =
        question.outputCap > 0 && Question.tokens(Question.bytes(content)) > question.outputCap;
    if (question.markers.contains(Marker.FILTEREDROW)) {
      choice.put("finish_reason", "content_filter");
      message.putNull("content");
    } else if (question.markers.contains(Marker.REFUSEDROW)) {
      message.put("refusal", "I cannot help with that.").putNull("content");
    } else if (overCap
        || question.markers.contains(Marker.CUTOFFROW)
        || ModelService.happens(behavior.shareCutOff)) {
      choice.put("finish_reason", "length");
      message.put(
          "content",
          content.substring(
              0,
              overCap
                  ? Math.clamp(4 * question.outputCap, 0, content.length())
                  : content.length() / 2));
    } else {
      message.put("content", content);
    }
    question.outputTokens = Question.tokens(Question.bytes(message.path("content").asText("")));
    return reply;
  }

  private static String content(JsonNode format, String text, Question question, Behavior behavior)
      throws IOException {
    if (format.isMissingNode()) {
      return question.addRow(text).text(behavior.answerTokens)
          + (question.markers.contains(Marker.NULROW) ? "\0" : "");
    }
    JsonNode schema = format.path("schema");
    checkArgument(
        schema.path("type").asText().equals("object"), "the schema's root must be an object");
    checkArgument(format.path("name").asText().matches("[\\w-]{1,64}"), "the schema needs a name");
    JsonNode answer =
        format.path("name").asText().equals("packed_answers")
            ? packed(schema, text, question, behavior)
            : fill(schema, "A", question.addRow(text), behavior);
    return question.markers.contains(Marker.OFFSCHEMAROW)
        ? "{\"answer\":17.5}"
        : Json.MAPPER.writeValueAsString(answer);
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
