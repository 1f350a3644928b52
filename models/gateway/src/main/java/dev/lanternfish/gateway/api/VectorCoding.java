package dev.lanternfish.gateway.api;

import dev.lanternfish.gateway.provider.Result;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.List;

/**
 * Whether a model's vectors may be asked for in base64. That does not say how wide a number is, or
 * in which order its bytes stand. So the first requests ask for plain numbers, and base64 is used
 * for as long as it gives vectors like theirs.
 */
final class VectorCoding {
  /** A model's vectors have numbers of one magnitude, and misread bytes have any. */
  private static final float MOST_TIMES_LARGER = 1000;

  /** Zero until plain numbers have come. */
  private int plainBytes;

  private float plainMagnitude;
  private boolean proven;
  private boolean givenUp;

  /** A batch's replies are read on any worker, so it gets only what is proven. */
  boolean asksForBase64(boolean inBatch) {
    return !givenUp && (inBatch ? proven : plainBytes > 0);
  }

  boolean isProven() {
    return proven;
  }

  void giveUp() {
    givenUp = true;
  }

  void sawPlain(List<Result> vectors) {
    if (plainBytes == 0 && vectors.getFirst() instanceof Result.Value(byte[] vector)) {
      plainBytes = vector.length;
      plainMagnitude = magnitude(vector);
    }
  }

  /** Whether vectors that were asked for in base64 are like the plain ones. */
  boolean admits(List<Result> vectors) {
    boolean anyFits = false;
    for (Result result : vectors) {
      if (result instanceof Result.Value(byte[] vector)) {
        if (vector.length != plainBytes || !(proven || hasPlainMagnitude(vector))) {
          return false;
        }
        anyFits = true;
      }
    }
    proven |= anyFits;
    return proven;
  }

  private boolean hasPlainMagnitude(byte[] vector) {
    float ratio = magnitude(vector) / plainMagnitude;
    return ratio < MOST_TIMES_LARGER && ratio > 1 / MOST_TIMES_LARGER;
  }

  private static float magnitude(byte[] vector) {
    FloatBuffer numbers = ByteBuffer.wrap(vector).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    float largest = 0;
    while (numbers.hasRemaining()) {
      largest = Math.max(largest, Math.abs(numbers.get()));
    }
    return largest;
  }
}
