package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.api.JsonFields.Field;
import dev.lanternfish.gateway.provider.Signature;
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

  private static final JsonFields REPLY = new JsonFields();
  private static final Field ERROR = REPLY.add("error");
  private static final Field MODEL = REPLY.add("model");
  private static final Field TIER = REPLY.add("service_tier");
  private static final Field CHOICE = REPLY.add("choices.0");
  private static final Field CHOICE_ERROR = REPLY.add("choices.0.error");
  private static final Field FINISH_REASON = REPLY.add("choices.0.finish_reason");
  private static final Field CONTENT = REPLY.add("choices.0.message.content");
  private static final Field LOGPROBS = REPLY.add("choices.0.logprobs.content");
  private static final Field REFUSAL = REPLY.add("choices.0.message.refusal");
  private static final Field REASONING = REPLY.add("choices.0.message.reasoning");
  private static final Field REASONING_CONTENT = REPLY.add("choices.0.message.reasoning_content");
  private static final Field PROMPT_TOKENS = REPLY.add("usage.prompt_tokens");
  private static final Field WRITTEN_TOKENS = REPLY.add("usage.completion_tokens");
  private static final Field REASONING_TOKENS =
      REPLY.add("usage.completion_tokens_details.reasoning_tokens");
  private static final UsageFields USAGE = new UsageFields(REPLY, "usage.");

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
  public boolean takesCacheKey() {
    return !parameters.has("prompt_cache_key");
  }

  @Override
  public boolean leavesThinkingUnsaid() {
    return false;
  }

  @Override
  public boolean mayAskForFlex() {
    return !parameters.has("service_tier");
  }

  @Override
  public boolean mayForbidStoring() {
    return !parameters.has("store");
  }

  @Override
  public byte[] write(Request request, byte[] text) {
    return Bodies.request(model, json -> write(json, request, text));
  }

  private void write(JsonGenerator json, Request request, byte[] text) throws IOException {
    Wording wording = request.wording();
    if (model.temperature() != null) {
      json.writeNumberField("temperature", model.temperature());
    }
    json.writeNumberField(
        request.newCapField() ? "max_completion_tokens" : "max_tokens", request.cap());
    if (request.forbidsStoring()) {
      json.writeBooleanField("store", false);
    }
    if (request.wantsLogprobs()) {
      json.writeBooleanField("logprobs", true);
      // llama.cpp lists 20 rivals of each token by default, and no token if asked for none.
      json.writeNumberField("top_logprobs", 1);
    }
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
    Messages.row(json, text);
    json.writeEndArray();
  }

  @Override
  public String part(MediaType type) {
    return switch (type) {
      case PNG, JPEG, GIF, WEBP ->
          "{\"type\":\"image_url\",\"image_url\":{\"url\":\"data:"
              + type.mimeType()
              + ";base64,%s\"}}";
      case PDF ->
          "{\"type\":\"file\",\"file\":{\"filename\":\"attachment.pdf\","
              + "\"file_data\":\"data:application/pdf;base64,%s\"}}";
      case WAV, MP3 ->
          "{\"type\":\"input_audio\",\"input_audio\":{\"format\":\""
              + type.extension()
              + "\",\"data\":\"%s\"}}";
    };
  }

  /** A reply with embeddings has its counts in the same fields. */
  static TokenUsage usage(byte[] body, long estimatedInput, long estimatedOutput) {
    return USAGE.read(REPLY.read(body), estimatedInput, estimatedOutput);
  }

  @Override
  public @Nullable Completion read(byte[] body, long estimatedInput) {
    JsonFields.Values reply = REPLY.read(body);
    JsonNode choiceError = reply.get(CHOICE_ERROR);
    if (!reply.get(CHOICE).isObject()
        || !(choiceError.isMissingNode() || choiceError.isNull())
        || reply.get(ERROR).isObject()) {
      return null;
    }
    String written = Completion.text(reply.get(CONTENT));
    int thoughtLength =
        reply.get(REASONING_CONTENT).asText("").length() + reply.get(REASONING).asText("").length();
    TokenUsage usage =
        USAGE.read(
            reply,
            estimatedInput,
            Math.ceilDiv(written.length() + thoughtLength, Bodies.BYTES_PER_TOKEN));
    return new Completion(
        written,
        reply.get(REFUSAL).asText("").isEmpty()
            ? Completion.ending(reply.get(FINISH_REASON).asText(""))
            : Completion.Ending.REFUSED,
        thoughtLength > 0 || Bodies.count(reply.get(REASONING_TOKENS)) > 0,
        Bodies.count(reply.get(WRITTEN_TOKENS)),
        reply.get(TIER).asText().equals("flex") ? usage.in(Tier.FLEX) : usage,
        signature(reply),
        reply.get(LOGPROBS));
  }

  static Signature signature(byte[] body) {
    return signature(REPLY.read(body));
  }

  private static Signature signature(JsonFields.Values reply) {
    return new Signature(
        reply.get(MODEL).asText(""),
        Bodies.isZero(reply.get(PROMPT_TOKENS)) && Bodies.isZero(reply.get(WRITTEN_TOKENS)));
  }
}
