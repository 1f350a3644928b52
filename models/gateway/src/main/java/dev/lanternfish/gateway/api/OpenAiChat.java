package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** OpenAI's chat completions, which most servers imitate. */
final class OpenAiChat implements ChatApi {
  /** Those of embeddings too. */
  static final Set<String> RESERVED =
      Set.of(
          "model",
          "messages",
          "input",
          "temperature",
          "max_tokens",
          "max_completion_tokens",
          "response_format",
          "encoding_format",
          "stream",
          "n");

  private static final String EXPLICIT = "{\"mode\":\"explicit\"}";
  private static final String CACHE_MARK = "\"prompt_cache_breakpoint\":" + EXPLICIT;

  private final Model model;
  private final Dialect dialect;
  private final JsonNode parameters;

  OpenAiChat(Model model, Dialect dialect) {
    this.model = model;
    this.dialect = dialect;
    parameters = Bodies.parse(model.parameters().getBytes(UTF_8));
  }

  @Override
  public String operation() {
    return "chat/completions";
  }

  @Override
  public ObjectNode format(String name, ObjectNode schema) {
    ObjectNode format = JsonNodeFactory.instance.objectNode().put("type", "json_schema");
    format.putObject("json_schema").put("name", name).put("strict", true).set("schema", schema);
    return format;
  }

  /** Only the models that charge for cache writes take marks. The others cache unasked, or not. */
  @Override
  public boolean takesCacheMarks() {
    return (dialect.reportsCacheWrites || model.prices().cacheWrite() > model.prices().input())
        && !parameters.has("prompt_cache_options");
  }

  @Override
  public boolean mayAskForFlex() {
    return !parameters.has("service_tier");
  }

  @Override
  public byte[] write(Request request) {
    return Bodies.request(model, json -> write(json, request));
  }

  private void write(JsonGenerator json, Request request) throws IOException {
    Wording wording = request.wording();
    if (model.temperature() != null) {
      json.writeNumberField("temperature", model.temperature());
    }
    json.writeNumberField(
        dialect.wantsMaxCompletionTokens ? "max_completion_tokens" : "max_tokens", request.cap());
    if (request.flex()) {
      json.writeStringField("service_tier", "flex");
    }
    if (request.caching() != Caching.UNSAID) {
      json.writeFieldName("prompt_cache_options");
      json.writeRawValue(EXPLICIT);
    }
    if (wording.format() != null) {
      json.writeFieldName("response_format");
      json.writeRawValue(wording.format());
    }
    json.writeArrayFieldStart("messages");
    Messages.instruction(json, request, CACHE_MARK, model.systemMessage() ? "system" : "user");
    Messages.row(json, request);
    json.writeEndArray();
  }

  @Override
  public @Nullable Completion read(JsonNode body, long estimatedInput) {
    JsonNode choice = body.path("choices").path(0);
    if (!choice.isObject() || choice.hasNonNull("error") || body.path("error").isObject()) {
      return null;
    }
    JsonNode message = choice.path("message");
    JsonNode counts = body.path("usage");
    String written = Completion.text(message.path("content"));
    int thoughtLength =
        message.path("reasoning_content").asText("").length()
            + message.path("reasoning").asText("").length();
    TokenUsage usage =
        Bodies.usage(
            counts,
            estimatedInput,
            Math.ceilDiv(written.length() + thoughtLength, Bodies.BYTES_PER_TOKEN));
    return new Completion(
        written,
        message.path("refusal").asText("").isEmpty()
            ? Completion.ending(choice.path("finish_reason").asText(""))
            : Completion.Ending.REFUSED,
        thoughtLength > 0
            || Bodies.count(counts.path("completion_tokens_details").path("reasoning_tokens")) > 0,
        Bodies.count(counts.path("completion_tokens")),
        body.path("service_tier").asText().equals("flex") ? usage.in(Tier.FLEX) : usage,
        body.path("model").asText(""));
  }
}
