package dev.lanternfish.gateway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** What the bodies of chat and embeddings have in common. */
final class Bodies {
  static final int BYTES_PER_TOKEN = 4;
  static final Outcome MALFORMED = new Outcome.Transient("the reply is malformed");

  /** Numbers keep their digits, since they may be an answer. */
  private static final ObjectReader JSON =
      Json.MAPPER
          .readerFor(JsonNode.class)
          .withFeatures(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .with(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  interface Fields {
    void write(JsonGenerator json) throws IOException;
  }

  private Bodies() {}

  static byte[] request(Model model, Fields fields) {
    return object(
        json -> {
          json.writeStringField("model", model.remoteName());
          String parameters = model.parameters();
          if (!parameters.equals(Model.NO_PARAMETERS)) {
            json.writeRaw("," + parameters.substring(1, parameters.length() - 1));
          }
          fields.write(json);
        });
  }

  static byte[] object(Fields fields) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(0);
    try (JsonGenerator json = Json.MAPPER.getFactory().createGenerator(out)) {
      json.writeStartObject();
      fields.write(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /** A missing node unless it is JSON. */
  static JsonNode parse(byte[] json) {
    try {
      return JSON.readTree(json);
    } catch (IOException | NumberFormatException _) {
      return MissingNode.getInstance();
    }
  }

  /**
   * Budgets must hold whatever the gateway reports, so an estimate replaces a count that is absent
   * or impossible. Some models' reasoning shows only in the total.
   */
  static TokenUsage usage(JsonNode usage, long estimatedInput, long estimatedOutput) {
    long input = Math.max(count(usage.path("prompt_tokens")), count(usage.path("input_tokens")));
    long output =
        Math.max(count(usage.path("completion_tokens")), count(usage.path("output_tokens")));
    long total = count(usage.path("total_tokens"));
    boolean reported = input > 0 && (output > 0 || estimatedOutput == 0);
    if (input == 0) {
      input = total > output ? total - output : estimatedInput;
    }
    output = Math.max(output, total - input);
    JsonNode details = usage.path("prompt_tokens_details");
    long cached = Math.min(input, count(details.path("cached_tokens")));
    // The second name is LiteLLM's.
    long written =
        Math.max(
            count(details.path("cache_write_tokens")),
            count(usage.path("cache_creation_input_tokens")));
    return new TokenUsage(
        input,
        cached,
        Math.min(written, input - cached),
        output > 0 ? output : estimatedOutput,
        Tier.STANDARD,
        reported);
  }

  static long count(JsonNode tokens) {
    double count = tokens.asDouble();
    return count > 0 && count <= Integer.MAX_VALUE ? (long) count : 0;
  }
}
