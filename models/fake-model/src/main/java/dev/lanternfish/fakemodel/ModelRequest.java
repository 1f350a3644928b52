package dev.lanternfish.fakemodel;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Tier;
import java.io.IOException;

/** The body of one request to a model, and its answer or refusal. Time and quotas play no part. */
final class ModelRequest {
  static final String CHAT = "/v1/chat/completions";
  static final String EMBEDDINGS = "/v1/embeddings";
  static final String MESSAGES = "/v1/messages";
  static final String TRANSCRIPTIONS = "/v1/audio/transcriptions";

  final Question question = new Question();
  final Gateway.Api api;
  final Refusal refusal;
  private final Behavior rules;
  private byte[] answer = new byte[0];
  private String detail = "";

  /**
   * @param tier the body may turn the standard one into flex
   */
  ModelRequest(String path, byte[] body, Tier tier, Behavior rules, PromptCache cache) {
    this(path, "application/json", body, tier, rules, cache);
  }

  ModelRequest(
      String path, String contentType, byte[] body, Tier tier, Behavior rules, PromptCache cache) {
    this.rules = rules;
    api = path.equals(MESSAGES) ? Gateway.Api.ANTHROPIC : Gateway.Api.OPENAI;
    question.tier = tier;
    refusal = read(path, contentType, body, cache);
  }

  byte[] answer() {
    return answer;
  }

  Reply refuse(Refusal cause) {
    return cause.reply(api, rules, cause == refusal ? detail : "");
  }

  private Refusal read(String path, String contentType, byte[] body, PromptCache cache) {
    try {
      JsonNode request =
          path.equals(TRANSCRIPTIONS) ? MissingNode.getInstance() : Json.MAPPER.readTree(body);
      ObjectNode reply =
          switch (path) {
            case EMBEDDINGS -> EmbeddingsEndpoint.answer(request, question, rules);
            case TRANSCRIPTIONS -> TranscriptionEndpoint.answer(contentType, body, question, rules);
            case MESSAGES -> MessagesEndpoint.answer(request, question, rules);
            default -> ChatEndpoint.answer(request, question, rules);
          };
      cache.count(question, rules);
      if (!rules.omitUsage) {
        ObjectNode usage = reply.putObject("usage");
        switch (path) {
          case MESSAGES -> MessagesEndpoint.putUsage(usage, question);
          case TRANSCRIPTIONS -> TranscriptionEndpoint.putUsage(usage, question);
          default -> ChatEndpoint.putUsage(usage, question);
        }
      }
      answer = Json.write(reply);
      boolean namesDeployment = request.path("model").asText().equals(rules.batchDeployment);
      if (!rules.batchDeployment.isEmpty() && namesDeployment != (question.tier == Tier.BATCH)) {
        detail = "that deployment does not take this kind of request";
        return Refusal.BAD_REQUEST;
      }
      if (request.has(rules.rejectParameter)) {
        detail = "'" + rules.rejectParameter + "' is not supported with this model";
        return Refusal.UNSUPPORTED_PARAMETER;
      }
      return judge();
    } catch (IOException | IllegalArgumentException e) {
      detail = String.valueOf(e.getMessage());
      return Refusal.BAD_REQUEST;
    }
  }

  private Refusal judge() {
    if (rules.failWith != Refusal.NONE) {
      return rules.failWith;
    } else if (question.markers.contains(Marker.POISON)
        || question.longestInputTokens + (rules.capTakesContext ? question.outputCap : 0)
            > rules.contextTokens) {
      return Refusal.CONTEXT_LENGTH;
    } else if (question.markers.contains(Marker.BLOCKEDROW)) {
      return Refusal.CONTENT_FILTER;
    } else if (question.markers.contains(Marker.HUGEROW)) {
      return Refusal.TOO_LARGE;
    } else if (question.markers.contains(Marker.NORETRYROW)) {
      return Refusal.NO_RETRY;
    } else if (question.tier == Tier.FLEX && rules.noFlex) {
      return Refusal.BAD_REQUEST;
    } else if (question.tier == Tier.FLEX && ModelService.happens(rules.shareNoCapacity)) {
      return Refusal.NO_CAPACITY;
    }
    return ModelService.happens(rules.share429) ? Refusal.RATE_LIMIT : Refusal.NONE;
  }
}
