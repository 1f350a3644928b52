package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Schemas;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.api.JsonFields.Field;
import dev.lanternfish.gateway.provider.Signature;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Anthropic's Messages API. It has no temperature, and no flex tier. */
final class AnthropicMessages implements ChatApi {
  static final Set<String> RESERVED = Set.of("model", "messages", "system", "max_tokens", "stream");

  private static final String CACHE_MARK = "\"cache_control\":{\"type\":\"ephemeral\"}";
  private static final String OUTPUT_CONFIG = "output_config";

  private static final JsonFields REPLY = new JsonFields();
  private static final Field ERROR = REPLY.add("error");
  private static final Field MODEL = REPLY.add("model");
  private static final Field CONTENT = REPLY.add("content");
  private static final Field STOP_REASON = REPLY.add("stop_reason");
  private static final Field TIER = REPLY.add("usage.service_tier");
  private static final Field INPUT_TOKENS = REPLY.add("usage.input_tokens");
  private static final Field OUTPUT_TOKENS = REPLY.add("usage.output_tokens");
  private static final Field CACHE_READS = REPLY.add("usage.cache_read_input_tokens");
  private static final Field CACHE_WRITES = REPLY.add("usage.cache_creation_input_tokens");
  private static final Field THINKING_TOKENS =
      REPLY.add("usage.output_tokens_details.thinking_tokens");

  private final Model model;
  private final JsonNode parameters;

  AnthropicMessages(Model model) {
    this.model = model;
    parameters = Bodies.parse(model.parameters().getBytes(UTF_8));
  }

  @Override
  public String operation() {
    return "messages";
  }

  /**
   * The schema shares its field with options that the model's parameters may set, such as effort.
   */
  @Override
  public ObjectNode format(String name, ObjectNode schema) {
    Wording.forEachPart(schema, AnthropicMessages::adapt);
    ObjectNode config =
        parameters.path(OUTPUT_CONFIG) instanceof ObjectNode own
            ? own.deepCopy()
            : JsonNodeFactory.instance.objectNode();
    config.putObject("format").put("type", "json_schema").set("schema", schema);
    return config;
  }

  /** The API refuses bounds, so the model is told of them in words. Answers are still checked. */
  private static void adapt(ObjectNode part) {
    ObjectNode bounds = part.objectNode();
    bounds.setAll(part);
    if (!bounds.retain(Schemas.BOUNDS).isEmpty()) {
      part.remove(Schemas.BOUNDS);
      part.put("description", (part.path("description").asText("") + " " + bounds).strip());
    }
    if (part.has("enum") && part.path("type").isArray()) {
      part.remove("type");
    }
  }

  @Override
  public boolean takesCacheMarks() {
    return true;
  }

  @Override
  public boolean takesCacheKey() {
    return false;
  }

  @Override
  public boolean leavesThinkingUnsaid() {
    return !parameters.has("thinking");
  }

  @Override
  public boolean mayAskForFlex() {
    return false;
  }

  @Override
  public boolean mayForbidStoring() {
    return false;
  }

  @Override
  public byte[] write(Request request, byte[] text) {
    return Bodies.object(json -> write(json, request, text));
  }

  private void write(JsonGenerator json, Request request, byte[] text) throws IOException {
    Wording wording = request.wording();
    json.writeStringField("model", model.remoteName());
    json.writeNumberField("max_tokens", request.cap());
    for (var parameter : parameters.properties()) {
      if (wording.format() == null || !parameter.getKey().equals(OUTPUT_CONFIG)) {
        json.writeObjectField(parameter.getKey(), parameter.getValue());
      }
    }
    if (wording.format() != null) {
      json.writeFieldName(OUTPUT_CONFIG);
      json.writeRawValue(wording.format());
    }
    if (model.systemMessage() && wording.systemBytes() > 0) {
      json.writeFieldName("system");
      Messages.instructionContent(json, request, CACHE_MARK);
    }
    json.writeArrayFieldStart("messages");
    if (!model.systemMessage()) {
      Messages.instruction(json, request, CACHE_MARK, "user");
    }
    Messages.row(json, text);
    json.writeEndArray();
  }

  @Override
  public String part(MediaType type) {
    return "{\"type\":\"%s\",\"source\":{\"type\":\"base64\",\"media_type\":\"%s\",\"data\":\"%%s\"}}"
        .formatted(type == MediaType.PDF ? "document" : "image", type.mimeType());
  }

  @Override
  public @Nullable Completion read(byte[] body, long estimatedInput) {
    JsonFields.Values reply = REPLY.read(body);
    JsonNode content = reply.get(CONTENT);
    JsonNode error = reply.get(ERROR);
    if (!content.isArray() || !(error.isMissingNode() || error.isNull())) {
      return null;
    }
    String written = Completion.text(content);
    return new Completion(
        written,
        Completion.ending(reply.get(STOP_REASON).asText("")),
        content.valueStream().anyMatch(block -> block.path("type").asText().endsWith("thinking"))
            || Bodies.count(reply.get(THINKING_TOKENS)) > 0,
        Bodies.count(reply.get(OUTPUT_TOKENS)),
        usage(reply, estimatedInput, Math.ceilDiv(written.length(), Bodies.BYTES_PER_TOKEN)),
        signature(reply),
        MissingNode.getInstance());
  }

  static Signature signature(byte[] body) {
    return signature(REPLY.read(body));
  }

  private static Signature signature(JsonFields.Values reply) {
    return new Signature(
        reply.get(MODEL).asText(""),
        Bodies.isZero(reply.get(INPUT_TOKENS)) && Bodies.isZero(reply.get(OUTPUT_TOKENS)));
  }

  static TokenUsage usage(byte[] body, long estimatedInput, long estimatedOutput) {
    return usage(REPLY.read(body), estimatedInput, estimatedOutput);
  }

  /** Here the cache's tokens are no part of {@code input_tokens}. */
  private static TokenUsage usage(
      JsonFields.Values reply, long estimatedInput, long estimatedOutput) {
    long read = Bodies.count(reply.get(CACHE_READS));
    long written = Bodies.count(reply.get(CACHE_WRITES));
    long input = Bodies.count(reply.get(INPUT_TOKENS)) + read + written;
    long output = Bodies.count(reply.get(OUTPUT_TOKENS));
    return new TokenUsage(
        input > 0 ? input : estimatedInput,
        read,
        written,
        output > 0 ? output : estimatedOutput,
        reply.get(TIER).asText().equals("batch") ? Tier.BATCH : Tier.STANDARD,
        input > 0 && (output > 0 || estimatedOutput == 0));
  }
}
