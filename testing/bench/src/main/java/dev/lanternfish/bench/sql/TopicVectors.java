package dev.lanternfish.bench.sql;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/**
 * Made-up embeddings, each of which follows from its id. They are mixes of a topic, of which a few
 * are far commoner than the rest, some shared traits, and noise.
 */
final class TopicVectors implements LongFunction<float[]> {
  /** One row in so many is a near-duplicate of the one before. */
  private static final int DUPLICATE_EVERY = 20;

  private static final int FAMILIES = 50;
  private static final int TOPICS = 2000;
  private static final int TRAITS = 512;
  private static final int TRAITS_PER_TOPIC = 24;

  private final int dimensions;
  private final float[][] directions = new float[FAMILIES + TOPICS + TRAITS][];

  TopicVectors(int dimensions) {
    this.dimensions = dimensions;
    SplittableRandom random = new SplittableRandom(-1);
    Arrays.setAll(directions, _ -> direction(random));
  }

  @Override
  public float[] apply(long id) {
    SplittableRandom random = new SplittableRandom(id).split();
    if (id % DUPLICATE_EVERY == 1) {
      float[] copy = apply(id - 1);
      add(copy, random.nextDouble(0.3), direction(random));
      return copy;
    }
    int topic = (int) (TOPICS * Math.pow(random.nextDouble(), 2));
    float[] vector = new float[dimensions];
    add(vector, 0.55, directions[topic % FAMILIES]);
    add(vector, 0.45, directions[FAMILIES + topic]);
    add(vector, 0.3, direction(random));
    SplittableRandom traits = new SplittableRandom(topic);
    for (int i = 0; i < TRAITS_PER_TOPIC; i++) {
      add(
          vector,
          0.13 * random.nextGaussian(),
          directions[FAMILIES + TOPICS + traits.nextInt(TRAITS)]);
    }
    return vector;
  }

  private float[] direction(SplittableRandom random) {
    float[] direction = new float[dimensions];
    for (int i = 0; i < dimensions; i++) {
      direction[i] = (float) (random.nextGaussian() / Math.sqrt(dimensions));
    }
    return direction;
  }

  private static void add(float[] sum, double weight, float[] direction) {
    for (int i = 0; i < sum.length; i++) {
      sum[i] += (float) weight * direction[i];
    }
  }
}
