package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Tier;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** POST /v1/chat/completions. */
final class ChatEndpoint {
  private static final Pattern ANSWER = Pattern.compile("\"answer\":\"?([^\"}])([^\"}]+)");

  private ChatEndpoint() {}

  static ObjectNode answer(JsonNode request, Question question, Behavior behavior)
      throws IOException {
    JsonNode format = request.path("response_format").path("json_schema");
    checkArgument(
        format.isMissingNode()
            || (format.has("schema") && format.path("name").asText().matches("[\\w-]{1,64}")),
        "json_schema needs a name and a schema");
    String model = request.path("model").asText();
    question.cacheKey = request.path("prompt_cache_key").asText();
    var conversation =
        new Conversation(question, behavior, model, format.path("schema"), Gateway.Api.OPENAI);
    for (JsonNode message : request.path("messages")) {
      conversation.add(message.path("role").asText(), message.path("content"));
    }
    if (behavior.implicitCache
        && !request.at("/prompt_cache_options/mode").asText().equals("explicit")) {
      conversation.markForCache();
    }
    if (question.tier == Tier.STANDARD
        && request.path("service_tier").asText().equals("flex")
        && !ModelService.happens(behavior.shareFlexIgnored)) {
      question.tier = Tier.FLEX;
    }
    Conversation.Turn turn =
        conversation.answer(
            request.path("max_completion_tokens").asLong(request.path("max_tokens").asLong()));

    ObjectNode reply =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", "chatcmpl-fake")
            .put("object", "chat.completion")
            .put("created", System.currentTimeMillis() / 1000)
            .put("model", servedName(model, question, behavior))
            .put("service_tier", question.tier == Tier.FLEX ? "flex" : "default");
    ObjectNode choice = reply.putArray("choices").addObject().put("index", 0);
    choice.put(
        "finish_reason",
        switch (turn.ending()) {
          case WHOLE, REFUSED -> "stop";
          case CUT_OFF -> "length";
          case FILTERED -> "content_filter";
        });
    choice
        .putObject("message")
        .put("role", "assistant")
        .put(
            "refusal",
            turn.ending() == Conversation.Ending.REFUSED ? "I cannot help with that." : null)
        .put("content", turn.content().isEmpty() ? null : turn.content());
    if (request.path("logprobs").asBoolean()) {
      putLogprobs(choice.putObject("logprobs").putArray("content"), turn.content(), question);
    }
    return reply;
  }

  /** Each answer is two tokens, which share its probability. All else is in tokens of a half. */
  private static void putLogprobs(ArrayNode tokens, String content, Question question) {
    double half = Math.log(question.rows.getFirst().confidence()) / 2;
    int end = 0;
    for (Matcher answer = ANSWER.matcher(content); answer.find(); end = answer.end()) {
      tokens
          .addObject()
          .put("token", content.substring(end, answer.start(1)))
          .put("logprob", Math.log(0.5));
      tokens.addObject().put("token", answer.group(1)).put("logprob", half);
      tokens.addObject().put("token", answer.group(2)).put("logprob", half);
    }
    tokens.addObject().put("token", content.substring(end)).put("logprob", Math.log(0.5));
  }

  private static String servedName(String asked, Question question, Behavior behavior) {
    if (question.tier == Tier.BATCH && !behavior.batchServedModel.isEmpty()) {
      return behavior.batchServedModel;
    }
    return behavior.servedModel.isEmpty() ? asked : behavior.servedModel;
  }

  /** Embeddings report theirs in the same way. */
  static void putUsage(ObjectNode usage, Question question) {
    usage
        .put("prompt_tokens", question.inputTokens)
        .put("completion_tokens", question.outputTokens)
        .put("total_tokens", question.inputTokens + question.outputTokens);
    if (!question.prefixes.isEmpty()) {
      usage
          .putObject("prompt_tokens_details")
          .put("cached_tokens", question.cachedTokens)
          .put("cache_write_tokens", question.cacheWriteTokens);
    }
  }
}
