package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.primitives.Floats;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** POST /v1/embeddings. */
final class EmbeddingsEndpoint {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private EmbeddingsEndpoint() {}

  static ObjectNode answer(JsonNode request, Question question, Behavior behavior) {
    JsonNode inputs =
        request.path("input").isArray()
            ? request.get("input")
            : NODES.arrayNode().add(request.path("input"));
    checkArgument(!inputs.isEmpty(), "input is empty");
    checkArgument(
        inputs.size() <= behavior.maxEmbeddingInputs,
        "too many inputs, the maximum is %s",
        behavior.maxEmbeddingInputs);
    boolean base64 =
        request.path("encoding_format").asText().equals("base64") && !behavior.floatEmbeddings;

    int dimensions = request.path("dimensions").asInt(behavior.dimensions);
    checkArgument(dimensions > 0 && dimensions <= 16_384, "dimensions must be from 1 to 16384");

    List<ObjectNode> items = new ArrayList<>();
    long bytes = 0;
    for (JsonNode input : inputs) {
      checkArgument(
          input.isTextual() && !input.asText().isEmpty(),
          "an input must be a string that is not empty");
      int inputBytes = Question.bytes(input.asText());
      bytes += inputBytes;
      question.longestInputTokens =
          Math.max(question.longestInputTokens, Question.tokens(inputBytes));
      Answers answers = question.addRow(input.asText());
      float[] vector =
          TextFiles.lookUp(behavior.embeddingsCsv, "embedding", input.asText())
              .map(
                  numbers ->
                      Floats.toArray(
                          Splitter.on(' ').splitToStream(numbers).map(Float::valueOf).toList()))
              .orElseGet(() -> answers.embedding(dimensions));
      ObjectNode item = NODES.objectNode().put("object", "embedding").put("index", items.size());
      items.add(
          base64 ? item.put("embedding", littleEndian(vector)) : item.putPOJO("embedding", vector));
    }
    question.inputTokens = Question.promptTokens(bytes, behavior);
    if (behavior.shuffleEmbeddings) {
      Collections.shuffle(items, ThreadLocalRandom.current());
    }
    if (ModelService.happens(behavior.shareMixedUp)) {
      items.getLast().set("index", items.getFirst().get("index"));
    }
    ObjectNode reply =
        NODES
            .objectNode()
            .put("object", "list")
            .put(
                "model",
                behavior.servedModel.isEmpty()
                    ? request.path("model").asText()
                    : behavior.servedModel);
    reply.putArray("data").addAll(items);
    return reply;
  }

  private static byte[] littleEndian(float[] vector) {
    ByteBuffer bytes =
        ByteBuffer.allocate(vector.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asFloatBuffer().put(vector);
    return bytes.array();
  }
}
