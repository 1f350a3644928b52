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
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** What the bodies of chat and embeddings have in common. */
final class Bodies {
  static final int BYTES_PER_TOKEN = 4;

  /** Numbers keep their digits, since they may be an answer. */
  static final ObjectReader JSON =
      Json.MAPPER
          .readerFor(JsonNode.class)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .with(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private static final ObjectReader WHOLE_DOCUMENT =
      JSON.with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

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
      return WHOLE_DOCUMENT.readTree(json);
    } catch (IOException | NumberFormatException _) {
      return MissingNode.getInstance();
    }
  }

  /** A count that is absent is no zero. */
  static boolean isZero(JsonNode tokens) {
    return tokens.isNumber() && tokens.asDouble() == 0;
  }

  static long count(JsonNode tokens) {
    double count = tokens.asDouble();
    return count > 0 && count <= Integer.MAX_VALUE ? (long) count : 0;
  }
}
