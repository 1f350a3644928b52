package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Tier;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** POST /v1/messages, which is as strict as Anthropic's about fields and schemas. */
final class MessagesEndpoint {
  private static final Set<String> FIELDS =
      Set.of(
          "model",
          "max_tokens",
          "messages",
          "system",
          "output_config",
          "cache_control",
          "metadata",
          "service_tier",
          "stop_sequences",
          "thinking");
  private static final List<String> UNSUPPORTED_KEYWORDS =
      List.of(
          "minimum",
          "maximum",
          "exclusiveMinimum",
          "exclusiveMaximum",
          "minLength",
          "maxLength",
          "maxItems");

  private static final int THOUGHT_TOKENS = 300;

  private MessagesEndpoint() {}

  static ObjectNode answer(JsonNode request, Question question, Behavior behavior)
      throws IOException {
    request.forEachEntry(
        (field, _) -> checkArgument(FIELDS.contains(field), "%s: no such field", field));
    checkArgument(request.path("max_tokens").asLong() > 0, "max_tokens: it is required");
    JsonNode schema = request.path("output_config").path("format").path("schema");
    check(schema);
    String model = request.path("model").asText();
    var conversation = new Conversation(question, behavior, model, schema, Gateway.Api.ANTHROPIC);
    conversation.add("system", request.path("system"));
    for (JsonNode message : request.path("messages")) {
      String role = message.path("role").asText();
      checkArgument(role.equals("user") || role.equals("assistant"), "messages: no such role");
      conversation.add(role, message.path("content"));
    }
    if (request.hasNonNull("cache_control")) {
      conversation.markForCache();
    }
    long cap = request.path("max_tokens").asLong();
    Conversation.Turn turn = conversation.answer(cap);
    boolean thinks = behavior.thinks && !request.at("/thinking/type").asText().equals("disabled");
    if (thinks) {
      question.outputTokens = Math.min(cap, THOUGHT_TOKENS + question.outputTokens);
      turn =
          question.outputTokens == cap
              ? new Conversation.Turn("", Conversation.Ending.CUT_OFF)
              : turn;
    }

    ObjectNode reply =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", "msg_fake")
            .put("type", "message")
            .put("role", "assistant")
            .put("model", model)
            .putNull("stop_sequence");
    ArrayNode content = reply.putArray("content");
    if (thinks) {
      content.addObject().put("type", "thinking").put("thinking", "Hm.");
    }
    if (!turn.content().isEmpty()) {
      content.addObject().put("type", "text").put("text", turn.content());
    }
    return reply.put(
        "stop_reason",
        switch (turn.ending()) {
          case WHOLE -> "end_turn";
          case CUT_OFF -> "max_tokens";
          case FILTERED, REFUSED -> "refusal";
        });
  }

  private static void check(JsonNode schema) {
    if (!schema.isObject()) {
      return;
    }
    for (String keyword : UNSUPPORTED_KEYWORDS) {
      checkArgument(
          !schema.has(keyword), "output_config.format.schema: %s is not supported", keyword);
    }
    checkArgument(
        !schema.has("properties") || !schema.path("additionalProperties").asBoolean(true),
        "output_config.format.schema: additionalProperties must be false");
    check(schema.path("items"));
    schema.path("properties").forEach(MessagesEndpoint::check);
    schema.path("anyOf").forEach(MessagesEndpoint::check);
  }

  static void putUsage(ObjectNode usage, Question question) {
    usage
        .put("input_tokens", question.plainInputTokens())
        .put("cache_read_input_tokens", question.cachedTokens)
        .put("cache_creation_input_tokens", question.cacheWriteTokens)
        .put("output_tokens", question.outputTokens)
        .put("service_tier", question.tier == Tier.BATCH ? "batch" : "standard");
  }
}
