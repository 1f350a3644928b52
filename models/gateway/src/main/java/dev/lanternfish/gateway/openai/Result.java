package dev.lanternfish.gateway.openai;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.ModelFunction;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.List;

/** One input's answer in the form in which it is stored and passed between nodes. */
public sealed interface Result {
  /** Text and JSON as UTF-8, a boolean as one byte, an embedding as little-endian floats. */
  record Value(byte[] bytes) implements Result {
    public Answer.Value decode(ModelFunction function) {
      return new Answer.Value(
          switch (function) {
            case FILTER -> bytes[0] == 1;
            case EMBED -> floats();
            default -> new String(bytes, UTF_8);
          });
    }

    private List<Double> floats() {
      FloatBuffer floats = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
      List<Double> values = new ArrayList<>(floats.remaining());
      while (floats.hasRemaining()) {
        values.add((double) floats.get());
      }
      return values;
    }
  }

  record Failure(Answer.Reason reason, String message) implements Result {}
}
