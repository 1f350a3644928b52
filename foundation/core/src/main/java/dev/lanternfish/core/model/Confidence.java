package dev.lanternfish.core.model;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;

/**
 * A label or a boolean, with the probability that its model gave it. In a stored answer, the
 * probability follows the value and a byte that no such value has.
 */
public record Confidence(Object value, float probability) {
  private static final byte SEPARATOR = (byte) 0xFF;

  /** Whether answers of this shape can have one. */
  public static boolean appliesTo(AnswerShape shape) {
    return shape instanceof AnswerShape.Label || shape instanceof AnswerShape.YesNo;
  }

  /** The stored answer, with this probability. */
  public static byte[] attach(byte[] stored, double probability) {
    return ByteBuffer.allocate(stored.length + 1 + Float.BYTES)
        .put(stored)
        .put(SEPARATOR)
        .putFloat((float) probability)
        .array();
  }

  /** As {@link AnswerShape#decode}, but a {@code Confidence} if the answer has one. */
  public static Object decode(AnswerShape shape, byte[] stored) {
    Object value = shape.decode(stored);
    return appliesTo(shape) && lengthOfValue(stored) < stored.length
        ? new Confidence(value, ByteBuffer.wrap(stored).getFloat(stored.length - Float.BYTES))
        : value;
  }

  static int lengthOfValue(byte[] stored) {
    int end = Bytes.indexOf(stored, SEPARATOR);
    return end < 0 ? stored.length : end;
  }
}
