package dev.lanternfish.proxy;

import dev.lanternfish.core.model.Agreement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * When the proxy may answer. Errors only fall as a threshold rises, so choosing the lowest that
 * passes an exact test needs no correction for the others that were tried.
 */
final class Thresholds {
  /** The chance that a promise is broken, which all of a call's promises share. */
  static final double RISK = 0.05;

  /** The winner must lead the runner-up by more than this, */
  final double margin;

  /** and each other label by more than that label's own threshold. */
  final double[] leads;

  final BitSet promised;

  /**
   * A row of a uniform sample that had no part in choosing the weights.
   *
   * @param label the model's, or {@link Learner#FAILED}
   * @param margin the winner's lead over the runner-up
   * @param lead its lead over the model's label
   * @param asked whether its text goes to the model whatever the scores, so that it cannot be wrong
   */
  record Trial(int winner, int label, double margin, double lead, boolean asked) {
    static Trial of(double[] scores, int label, boolean asked) {
      int winner = LinearModel.winner(scores);
      double lead = label == Learner.FAILED ? 0 : scores[winner] - scores[label];
      return new Trial(winner, label, LinearModel.margin(scores), lead, asked);
    }

    boolean isWrong() {
      return !asked && winner != label;
    }

    /** The same row, if its answer stands whatever thresholds are chosen. */
    Trial settled() {
      return new Trial(winner, label, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, asked);
    }
  }

  Thresholds(double margin, double[] leads, BitSet promised) {
    this.promised = promised;
    this.margin = margin;
    this.leads = leads;
  }

  /**
   * @param promised the labels that have a promise of their own
   * @param bound for the promise about all rows
   */
  static Thresholds calibrate(
      List<Trial> trials,
      int labels,
      Agreement agreement,
      BitSet promised,
      Headroom headroom,
      ErrorBound bound) {
    double risk = promised.isEmpty() ? RISK : RISK / 2;
    double[] leads = new double[labels];
    Arrays.fill(leads, Double.NEGATIVE_INFINITY);
    for (int label : promised.stream().toArray()) {
      List<Trial> own = trials.stream().filter(trial -> trial.label == label).toList();
      leads[label] =
          lowest(
              own.stream().filter(Trial::isWrong).mapToDouble(Trial::lead),
              ErrorBound.BINOMIAL.allowed(
                  own.size(), 1 - agreement.eachLabel(), risk / promised.cardinality()),
              headroom);
    }
    return new Thresholds(
        lowest(
            trials.stream().filter(Trial::isWrong).mapToDouble(Trial::margin),
            bound.allowed(trials.size(), 1 - agreement.allRows(), risk),
            headroom),
        leads,
        promised);
  }

  /** The lowest threshold that has no more than the allowed errors above it. */
  private static double lowest(DoubleStream errors, int allowed, Headroom headroom) {
    double[] sorted = errors.sorted().toArray();
    if (allowed < 0) {
      return Double.POSITIVE_INFINITY;
    }
    int settled = (int) Arrays.stream(sorted).filter(Double::isInfinite).limit(allowed).count();
    int used = settled + headroom.usable(allowed - settled);
    return sorted.length > used ? sorted[sorted.length - used - 1] : Double.NEGATIVE_INFINITY;
  }

  boolean accept(double[] scores) {
    int winner = LinearModel.winner(scores);
    for (int label = 0; label < scores.length; label++) {
      if (label != winner && scores[winner] - scores[label] <= leadOver(label)) {
        return false;
      }
    }
    return true;
  }

  /** They accept nothing. */
  static Thresholds closed(int labels) {
    double[] leads = new double[labels];
    Arrays.fill(leads, Double.POSITIVE_INFINITY);
    return new Thresholds(Double.POSITIVE_INFINITY, leads, new BitSet());
  }

  /** Accepts only what both do, and makes the other's promises. */
  Thresholds and(Thresholds other) {
    double[] higher = new double[leads.length];
    Arrays.setAll(higher, label -> Math.max(leads[label], other.leads[label]));
    return new Thresholds(Math.max(margin, other.margin), higher, other.promised);
  }

  boolean isAsStrictAs(Thresholds other) {
    return IntStream.range(0, leads.length)
        .allMatch(label -> leadOver(label) >= other.leadOver(label));
  }

  private double leadOver(int label) {
    return Math.max(margin, leads[label]);
  }
}
