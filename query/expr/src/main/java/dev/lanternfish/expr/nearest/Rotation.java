package dev.lanternfish.expr.nearest;

import java.util.Arrays;
import java.util.Random;

/**
 * A fixed random rotation, after which every coordinate carries about as much of a vector as any
 * other. It is made of random signs and Hadamard transforms, and is part of the stored format.
 */
final class Rotation {
  private static final int ROUNDS = 3;

  private final int width;
  private final int block;
  private final float[][] signs;

  Rotation(int dimensions) {
    width = Math.ceilDiv(dimensions, Long.SIZE) * Long.SIZE;
    block = Integer.highestOneBit(width);
    signs = new float[ROUNDS][block];
    Random random = new Random(width);
    for (float[] round : signs) {
      for (int i = 0; i < block; i++) {
        round[i] = (float) ((random.nextBoolean() ? 1 : -1) / Math.sqrt(block));
      }
    }
  }

  /** The size of a rotated vector, a multiple of 64. */
  int width() {
    return width;
  }

  float[] apply(float[] vector) {
    float[] rotated = Arrays.copyOf(vector, width);
    for (int round = 0; round < ROUNDS; round++) {
      // The transform needs a power of two, so it takes the two ends in turn.
      int from = round % 2 * (width - block);
      for (int i = 0; i < block; i++) {
        rotated[from + i] *= signs[round][i];
      }
      for (int half = 1; half < block; half *= 2) {
        for (int start = from; start < from + block; start += 2 * half) {
          for (int i = start; i < start + half; i++) {
            float other = rotated[i + half];
            rotated[i + half] = rotated[i] - other;
            rotated[i] += other;
          }
        }
      }
    }
    return rotated;
  }
}
