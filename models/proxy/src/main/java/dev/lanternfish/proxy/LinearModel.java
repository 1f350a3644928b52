package dev.lanternfish.proxy;

import java.util.Arrays;

/**
 * A score for each label from a text's {@link Features}. The sums are of integers, so every machine
 * gets the same scores.
 */
final class LinearModel {
  final int labels;

  /** For each slot, its squared value in a row that has it, and then a weight for each label. */
  final byte[] table;

  LinearModel(int labels, byte[] table) {
    this.labels = labels;
    this.table = table;
  }

  /** Only their differences have a meaning. */
  double[] scores(int[] slots) {
    int[] sums = new int[labels + 1];
    for (int slot : slots) {
      int start = slot * sums.length;
      for (int i = 0; i < sums.length; i++) {
        sums[i] += table[start + i];
      }
    }
    double norm = Math.sqrt(sums[0]);
    double[] scores = new double[labels];
    Arrays.setAll(scores, label -> sums[label + 1] / norm);
    return scores;
  }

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
