package dev.lanternfish.proxy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Fits one linear SVM a label, with the squared hinge loss, by dual coordinate descent (Hsieh and
 * others, ICML 2008). A slot's value in a row is its rarity, and each row has length 1. So a row is
 * just its slots, at 4 bytes each.
 */
final class Training {
  private static final double COST = 1;

  /** A text has several runs for each word, so each counts for less. */
  private static final double RUN_SHARE = 0.5;

  /** Fills a byte with the weights, cutting off only the few largest. */
  private static final double WEIGHT_SCALE = 4;

  private static final double TOLERANCE = 0.1;
  private static final int MOST_PASSES = 20;

  /** A row of the sample, and the model's label for it. */
  record Example(int[] slots, int label) {}

  private final List<Example> examples;
  private final byte[] squares = new byte[Features.SLOTS];
  private final double[] scales;

  private Training(List<Example> examples) {
    this.examples = examples;
    int[] rows = new int[Features.SLOTS];
    examples.forEach(example -> Arrays.stream(example.slots).forEach(slot -> rows[slot]++));
    double rarest = 1 + Math.log(1 + examples.size());
    for (int slot = 0; slot < squares.length; slot++) {
      double rarity = 1 - Math.log(1 + rows[slot]) / rarest;
      double kind = slot < Features.FIRST_RUN_SLOT ? 1 : RUN_SHARE;
      squares[slot] = (byte) Math.ceil(Byte.MAX_VALUE * kind * rarity);
    }
    squares[0] = Byte.MAX_VALUE;
    scales =
        examples.stream()
            .mapToDouble(
                example -> 1 / Math.sqrt(Arrays.stream(example.slots).map(i -> squares[i]).sum()))
            .toArray();
  }

  /**
   * @param checkpoint is run often, from several threads, and may throw to stop the work
   */
  static LinearModel fit(List<Example> examples, int labels, Runnable checkpoint) {
    Training training = new Training(examples);
    return LinearModel.of(
        training.squares,
        labels,
        label -> rounded(training.separate(label, COST, COST, checkpoint)));
  }

  /**
   * Scores rows for one label, which few examples may have. Those weigh as much in all as the
   * others. Its weights are not rounded, and it uses one thread.
   */
  static ToDoubleFunction<int[]> fitRare(List<Example> examples, int label) {
    Training training = new Training(examples);
    long own = examples.stream().filter(example -> example.label == label).count();
    double half = COST * examples.size() / 2;
    float[] weights =
        training.separate(label, half / own, half / (examples.size() - own), () -> {});
    byte[] squares = training.squares;
    return slots -> {
      float sum = 0;
      int length = 0;
      for (int slot : slots) {
        sum += weights[slot];
        length += squares[slot];
      }
      return sum / Math.sqrt(length);
    };
  }

  private static byte[] rounded(float[] weights) {
    byte[] bytes = new byte[weights.length];
    for (int slot = 0; slot < bytes.length; slot++) {
      long weight = Math.round(weights[slot] * WEIGHT_SCALE);
      bytes[slot] = (byte) Math.clamp(weight, -Byte.MAX_VALUE, Byte.MAX_VALUE);
    }
    return bytes;
  }

  /**
   * The weights that tell one label from the rest, each multiplied by its slot's value. The costs
   * are those of an error on a row with the label, and on any other.
   */
  private float[] separate(int label, double ownCost, double otherCost, Runnable checkpoint) {
    float[] weights = new float[Features.SLOTS];
    double[] duals = new double[examples.size()];
    int[] active = IntStream.range(0, duals.length).toArray();
    int count = active.length;
    SplittableRandom random = new SplittableRandom(label);
    double largest = Double.POSITIVE_INFINITY;
    for (int pass = 0; pass < MOST_PASSES && largest > TOLERANCE; pass++) {
      checkpoint.run();
      double settled = largest;
      largest = 0;
      int kept = 0;
      for (int i = 0; i < count; i++) {
        int drawn = i + random.nextInt(count - i);
        int row = active[drawn];
        active[drawn] = active[i];
        Example example = examples.get(row);
        double diagonal = 0.5 / (example.label == label ? ownCost : otherCost);
        double signedScale = example.label == label ? scales[row] : -scales[row];
        float sum = 0;
        for (int slot : example.slots) {
          sum += weights[slot];
        }
        double gradient = signedScale * sum - 1 + diagonal * duals[row];
        // A row far on its own side is left out of later passes.
        if (duals[row] > 0 || gradient < settled) {
          active[kept++] = row;
        }
        double change = Math.max(-duals[row], -gradient / (1 + diagonal));
        if (change != 0) {
          largest = Math.max(largest, Math.abs(change) * (1 + diagonal));
          duals[row] += change;
          float step = (float) (change * signedScale);
          for (int slot : example.slots) {
            weights[slot] += step * squares[slot];
          }
        }
      }
      count = kept;
    }
    return weights;
  }
}
