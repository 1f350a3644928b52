package dev.lanternfish.proxy;

import org.apache.commons.statistics.distribution.BinomialDistribution;
import org.apache.commons.statistics.distribution.HypergeometricDistribution;

/** An exact test of an error rate, from a uniform sample. */
@FunctionalInterface
interface ErrorBound {
  /** Holds however many rows there are. */
  ErrorBound BINOMIAL =
      (trials, rate, risk) -> {
        BinomialDistribution errors = BinomialDistribution.of(trials, Math.min(1, rate));
        int count = errors.inverseCumulativeProbability(risk);
        return errors.cumulativeProbability(count) <= risk ? count : count - 1;
      };

  /** The most errors in so many trials that still prove the rate, or -1 if none would. */
  int allowed(int trials, double rate, double risk);

  /**
   * Allows more where the sample is a large part of the rows, since its own get the model's answer.
   * With a budget of b wrong rows, a threshold that leaves k sampled errors above it is too low
   * only if the sample has at most k of the b + k + 1 surest errors.
   */
  static ErrorBound amongRows(int rows) {
    return (trials, rate, risk) -> {
      int budget = (int) (rate * rows);
      int errors = 0;
      while (budget + errors < rows
          && HypergeometricDistribution.of(rows, budget + errors + 1, trials)
                  .cumulativeProbability(errors)
              <= risk) {
        errors++;
      }
      return errors - 1;
    };
  }
}
