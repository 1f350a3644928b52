package dev.lanternfish.expr.aggregate;

import org.apache.commons.statistics.distribution.BetaDistribution;

/**
 * An estimate from a uniform sample, with an interval that holds the true value in at least 95% of
 * samples, however rare or skewed the values are. A row whose call failed is "unknown": it takes
 * the least value for the low end, and the greatest for the high end.
 */
public record ConfidenceInterval(double low, double estimate, double high) {
  private static final double TAIL = 0.025;
  private static final double Z = 1.959964;

  /** What ended a sample. */
  public enum Stop {
    /** There were no more rows. */
    ALL_ROWS,
    /** It had a number of rows that was fixed beforehand. */
    ENOUGH_ROWS,
    /** It had a number of hits that was fixed beforehand, so its last row is a hit. */
    ENOUGH_HITS
  }

  /** Clopper and Pearson's interval, or its negative binomial form. */
  public static ConfidenceInterval ofShare(long hits, long misses, long unknown, Stop stop) {
    double estimate = (double) hits / Math.max(1, hits + misses);
    if (stop == Stop.ALL_ROWS) {
      double rows = Math.max(1, hits + misses + unknown);
      return new ConfidenceInterval(hits / rows, estimate, (hits + unknown) / rows);
    }
    long mostHits = hits + unknown + (stop == Stop.ENOUGH_HITS && hits > 0 ? 0 : 1);
    return new ConfidenceInterval(
        hits == 0 ? 0 : beta(hits, misses + unknown + 1).inverseCumulativeProbability(TAIL),
        estimate,
        misses == 0 ? 1 : beta(mostHits, misses).inverseSurvivalProbability(TAIL));
  }

  /** For the hits among all of a population's rows. */
  public static ConfidenceInterval ofCount(
      long hits, long misses, long unknown, Stop stop, long population) {
    long rows = hits + misses + unknown;
    if (stop == Stop.ALL_ROWS || rows >= population) {
      return new ConfidenceInterval((double) hits, (double) hits, (double) (hits + unknown));
    }
    ConfidenceInterval share = ofShare(hits, misses, unknown, stop);
    return new ConfidenceInterval(
        Math.max((double) hits, share.low * population),
        (double) hits * population / Math.max(1, rows),
        Math.min((double) (population - misses), share.high * population));
  }

  /** Hoeffding's interval, for values from {@code min} to {@code max}. */
  public static ConfidenceInterval ofMean(
      double sum, long known, long unknown, Stop stop, double min, double max) {
    long rows = known + unknown;
    double margin = stop == Stop.ALL_ROWS ? 0 : (max - min) * Math.sqrt(-Math.log(TAIL) / 2 / rows);
    return new ConfidenceInterval(
        Math.max(min, (sum + unknown * min) / rows - margin),
        sum / known,
        Math.min(max, (sum + unknown * max) / rows + margin));
  }

  /** The rows for which half a share's interval is no wider than this, whatever the share. */
  public static long rowsForShare(double error) {
    return (long) Math.ceil(Math.pow(Z / 2 / error, 2) + 1 / error);
  }

  /** The hits for which neither end of the interval is further off than this part of the share. */
  public static long hitsForShare(double relativeError) {
    // The high end is the further one, at about 1 + Z / sqrt(hits) + skew / hits of the estimate.
    double skew = (Z * Z - 1) / 3;
    return (long)
        Math.ceil(
            Math.pow((Z + Math.sqrt(Z * Z + 4 * skew * relativeError)) / 2 / relativeError, 2));
  }

  /** The rows for which half a mean's interval is this part of the values' range. */
  public static long rowsForMean(double error) {
    return (long) Math.ceil(-Math.log(TAIL) / 2 / error / error);
  }

  private static BetaDistribution beta(long alpha, long beta) {
    return BetaDistribution.of((double) alpha, (double) beta);
  }
}
