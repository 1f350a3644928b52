package dev.lanternfish.gateway.openai;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.http.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads replies, trusting nothing in them. A 200 can still be a failed call. */
public final class Replies {
  private static final ObjectReader JSON =
      Json.MAPPER.readerFor(JsonNode.class).with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private static final Outcome MALFORMED = new Outcome.Transient("the reply is malformed");
  private static final Result OFF_SCHEMA =
      new Result.Failure(Reason.OFF_SCHEMA, "the model's answer does not fit the schema");

  private Replies() {}

  public static Outcome read(Prompt prompt, List<byte[]> texts, Reply reply) {
    if (reply.status() != 200) {
      return Refusals.sort(prompt.model(), reply);
    }
    try {
      JsonNode body = JSON.readTree(reply.body());
      return prompt.model().kind() == Model.Kind.EMBEDDING
          ? embeddings(body.path("data"), texts.size(), usage(body, prompt, texts, ""))
          : chat(body, prompt, texts);
    } catch (IOException e) {
      return MALFORMED;
    }
  }

  /** Usage is optional, and budgets must hold without it. */
  private static Outcome.Usage usage(
      JsonNode body, Prompt prompt, List<byte[]> texts, String output) {
    JsonNode usage = body.path("usage");
    return usage.isObject()
        ? new Outcome.Usage(
            usage.path("prompt_tokens").asLong(), usage.path("completion_tokens").asLong())
        : new Outcome.Usage(prompt.inputTokens(texts), Math.ceilDiv(output.length(), 4));
  }

  private static Outcome chat(JsonNode body, Prompt prompt, List<byte[]> texts) {
    JsonNode choice = body.path("choices").path(0);
    if (!choice.isObject()) {
      return MALFORMED;
    }
    JsonNode message = choice.path("message");
    String content = message.path("content").asText("");
    Outcome.Usage usage = usage(body, prompt, texts, content);
    Result failure = failure(choice.path("finish_reason").asText(), message);
    if (prompt.isPacked(texts)) {
      List<Result> results = failure == null ? unpack(prompt.shape(), content, texts.size()) : null;
      return results == null ? new Outcome.BadPack(usage) : new Outcome.Answered(results, usage);
    }
    Result result = failure == null ? single(prompt.shape(), content) : failure;
    return new Outcome.Answered(List.of(result), usage);
  }

  /** The finish reason is an open string, of which only "stop" means a whole answer. */
  private static @Nullable Result failure(String finish, JsonNode message) {
    if ("content_filter".equals(finish)) {
      return new Result.Failure(Reason.FILTERED, "the gateway filtered the answer");
    }
    if (!message.path("refusal").asText("").isEmpty()) {
      return new Result.Failure(Reason.REFUSED, "the model refused to answer");
    }
    if ("length".equals(finish)) {
      return new Result.Failure(
          Reason.CUT_OFF, "the answer was cut off; raise the model's max_output_tokens");
    }
    if (!"stop".equals(finish)) {
      return new Result.Failure(Reason.CUT_OFF, "the answer was cut off");
    }
    return message.path("content").isTextual() ? null : OFF_SCHEMA;
  }

  private static Result single(AnswerShape shape, String content) {
    Result value =
        shape.validate(
            switch (shape) {
              case AnswerShape.Text _ -> TextNode.valueOf(content);
              case AnswerShape.Fields _ -> parse(content);
              case AnswerShape.Label _, AnswerShape.YesNo _ -> parse(content).path("answer");
            });
    return value == null ? OFF_SCHEMA : value;
  }

  /** Null unless every id is answered exactly once and within the schema. */
  private static @Nullable List<Result> unpack(AnswerShape shape, String content, int count) {
    JsonNode answers = parse(content).path("answers");
    if (!answers.isArray() || answers.size() != count) {
      return null;
    }
    Result[] results = new Result[count];
    for (JsonNode row : answers) {
      Integer id = Ints.tryParse(row.path("id").asText());
      if (!place(results, id, shape.validate(row.path("answer")))) {
        return null;
      }
    }
    return List.of(results);
  }

  /** Position proves nothing: gateways have sent items out of order and with repeated indexes. */
  private static Outcome embeddings(JsonNode items, int count, Outcome.Usage usage)
      throws IOException {
    Outcome mismatch =
        new Outcome.Transient("the embeddings do not match the inputs", Duration.ZERO, usage);
    if (!items.isArray() || items.size() != count) {
      return mismatch;
    }
    Result[] results = new Result[count];
    int size = 0;
    for (JsonNode item : items) {
      Integer index = Ints.tryParse(item.path("index").asText());
      byte[] vector = vector(item.path("embedding"));
      size = size == 0 ? vector.length : size;
      boolean whole = size > 0 && size % Float.BYTES == 0 && vector.length == size;
      if (!whole || !place(results, index, new Result.Value(vector))) {
        return mismatch;
      }
    }
    return new Outcome.Answered(List.of(results), usage);
  }

  /** Base64 was asked for, but some gateways send numbers anyway. Empty if it is neither. */
  private static byte[] vector(JsonNode embedding) throws IOException {
    if (embedding.isTextual()) {
      return embedding.binaryValue();
    }
    ByteBuffer floats =
        ByteBuffer.allocate(embedding.size() * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (JsonNode number : embedding) {
      if (!embedding.isArray() || !number.isNumber()) {
        return new byte[0];
      }
      floats.putFloat(number.floatValue());
    }
    return floats.array();
  }

  private static boolean place(Result[] results, @Nullable Integer index, @Nullable Result result) {
    if (result == null || index == null || index < 0 || index >= results.length) {
      return false;
    }
    boolean first = results[index] == null;
    results[index] = result;
    return first;
  }

  private static JsonNode parse(String content) {
    try {
      return JSON.readTree(content);
    } catch (JsonProcessingException e) {
      return MissingNode.getInstance();
    }
  }
}
