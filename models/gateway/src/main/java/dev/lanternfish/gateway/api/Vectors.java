package dev.lanternfish.gateway.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.Signature;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads an embeddings reply straight into little-endian floats, building no tree and no string. */
final class Vectors {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();
  private static final JsonFields COUNTS = new JsonFields();
  private static final UsageFields USAGE = new UsageFields(COUNTS, "");
  private static final AnswerShape SHAPE = new AnswerShape.Vector();
  private static final byte[] NOTHING = new byte[0];
  private static final Result NO_DIRECTION =
      new Result.Failure(Reason.OFF_SCHEMA, "the embedding is all zeros, or is not all numbers");

  private record Item(int index, byte[] floats) {}

  private final byte[] body;
  private final JsonParser json;
  private ByteBuffer numbers = ByteBuffer.wrap(NOTHING);
  private boolean inBase64;

  private Vectors(byte[] body, JsonParser json) {
    this.body = body;
    this.json = json;
  }

  /**
   * @param inBase64 whether any vector was
   */
  record Read(Outcome outcome, boolean inBase64) {}

  /** Null if the body holds no items, or is malformed. */
  static @Nullable Read read(byte[] body, int rows, long estimatedInput) {
    try (JsonParser json = JSON.createParser(body)) {
      var vectors = new Vectors(body, json);
      Outcome outcome = vectors.reply(rows, estimatedInput);
      return outcome == null ? null : new Read(outcome, vectors.inBase64);
    } catch (IOException | IllegalArgumentException _) {
      return null;
    }
  }

  private @Nullable Outcome reply(int rows, long estimatedInput) throws IOException {
    List<Item> items = new ArrayList<>(rows);
    JsonFields.Values usage = COUNTS.none();
    String servedBy = "";
    json.nextToken();
    for (String field; (field = json.nextFieldName()) != null; json.skipChildren()) {
      JsonToken value = json.nextToken();
      if (field.equals("data") && value == JsonToken.START_ARRAY) {
        while (json.nextToken() == JsonToken.START_OBJECT) {
          items.add(item());
        }
      } else if (field.equals("usage") && value == JsonToken.START_OBJECT) {
        usage = COUNTS.read(json);
      } else if (field.equals("model")) {
        servedBy = json.getValueAsString("");
      }
    }
    return items.isEmpty()
        ? null
        : match(items, rows, USAGE.read(usage, estimatedInput, 0), servedBy);
  }

  /** Gemini leaves out an index of 0. */
  private Item item() throws IOException {
    int index = 0;
    byte[] floats = NOTHING;
    for (String field; (field = json.nextFieldName()) != null; json.skipChildren()) {
      JsonToken value = json.nextToken();
      if (field.equals("index") && value != JsonToken.VALUE_NULL) {
        index = json.getValueAsInt(-1);
      } else if (field.equals("embedding") && value == JsonToken.VALUE_STRING) {
        floats = base64();
        inBase64 = true;
      } else if (field.equals("embedding") && value == JsonToken.START_ARRAY) {
        floats = numbers();
      }
    }
    return new Item(index, floats);
  }

  /** The JDK's decoder is many times faster than the parser's, but knows no JSON escapes. */
  private byte[] base64() throws IOException {
    int start = (int) json.currentTokenLocation().getByteOffset() + 1;
    int end = JsonStrings.nextSpecial(body, start);
    if (start == 0 || end == body.length || body[end] != '"') {
      return json.getBinaryValue();
    }
    return Base64.getDecoder().decode(ByteBuffer.wrap(body, start, end - start)).array();
  }

  /** Some servers write NaN as null. */
  private byte[] numbers() throws IOException {
    numbers.clear();
    for (JsonToken token; (token = json.nextToken()) != JsonToken.END_ARRAY; ) {
      if (!numbers.hasRemaining()) {
        numbers =
            ByteBuffer.allocate(Math.max(8192, 2 * numbers.capacity()))
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(numbers.flip());
      }
      numbers.putFloat(token == JsonToken.VALUE_NULL ? Float.NaN : json.getFloatValue());
    }
    return Arrays.copyOf(numbers.array(), numbers.position());
  }

  /** Position proves nothing: gateways have sent items out of order and with repeated indexes. */
  private static Outcome match(List<Item> items, int rows, TokenUsage usage, String servedBy) {
    Result[] results = new Result[rows];
    int size = items.getFirst().floats().length;
    boolean whole = items.size() == rows && size > 0 && size % Float.BYTES == 0;
    for (Item item : items) {
      int index = item.index();
      whole &= item.floats().length == size && index >= 0 && index < rows && results[index] == null;
      if (!whole) {
        return new Outcome.Transient("the embeddings do not match the inputs", usage);
      }
      results[index] =
          SHAPE.isAnswer(item.floats()) ? new Result.Value(item.floats()) : NO_DIRECTION;
    }
    return new Outcome.Answered(List.of(results), usage, new Signature(servedBy, false));
  }
}
