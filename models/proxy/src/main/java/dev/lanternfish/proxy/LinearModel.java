package dev.lanternfish.proxy;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.function.IntFunction;

/**
 * A score for each label from a text's {@link Features}. The sums are of integers, so every machine
 * gets the same scores. The number of labels decides the form, in memory and in the store.
 */
sealed interface LinearModel permits DenseModel, SparseModel {
  /**
   * @param squares each slot's squared value in a row that has it
   * @param weightsOf gives a label's weight for each slot. Several threads call it.
   */
  static LinearModel of(byte[] squares, int labels, IntFunction<byte[]> weightsOf) {
    return labels <= DenseModel.MOST_LABELS
        ? DenseModel.of(squares, labels, weightsOf)
        : SparseModel.of(squares, labels, weightsOf);
  }

  static LinearModel read(int labels, DataInputStream in) throws IOException {
    return labels <= DenseModel.MOST_LABELS
        ? new DenseModel(labels, in.readNBytes(Features.SLOTS * (labels + 1)))
        : SparseModel.read(labels, in);
  }

  void writeTo(DataOutputStream out) throws IOException;

  int labels();

  /** What it takes in memory. */
  int bytes();

  /** Only their differences have a meaning. */
  default double[] scores(int[] slots) {
    return scores(slots, slots.length);
  }

  /** For the first so many slots. */
  double[] scores(int[] slots, int count);

  static int winner(double[] scores) {
    int winner = 0;
    for (int label = 1; label < scores.length; label++) {
      winner = scores[label] > scores[winner] ? label : winner;
    }
    return winner;
  }

  /** By how much the winner leads the runner-up. */
  static double margin(double[] scores) {
    int winner = winner(scores);
    double margin = Double.POSITIVE_INFINITY;
    for (int label = 0; label < scores.length; label++) {
      margin = label == winner ? margin : Math.min(margin, scores[winner] - scores[label]);
    }
    return margin;
  }
}
