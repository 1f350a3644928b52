package dev.lanternfish.expr.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.expr.aggregate.ConfidenceInterval.Stop;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoublePredicate;
import org.apache.commons.statistics.distribution.BinomialDistribution;
import org.apache.commons.statistics.distribution.PascalDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfidenceIntervalTest {
  private static final int RUNS = 2000;

  /** Each run turns a seeded uniform number into its sample. */
  private static double coverage(DoublePredicate covers) {
    return (double) new SplittableRandom(1).doubles(RUNS).filter(covers).count() / RUNS;
  }

  private static boolean holds(ConfidenceInterval interval, double truth) {
    return interval.low() <= truth && truth <= interval.high();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 0.005, 0.5, 0.999})
  void intervalsCoverRareAndCommonShares(double share) {
    int rows = (int) ConfidenceInterval.rowsForShare(0.01);
    var hits = BinomialDistribution.of(rows, share);
    var misses = PascalDistribution.of(403, share);
    assertThat(
            List.of(
                coverage(
                    run -> {
                      int found = hits.inverseCumulativeProbability(run);
                      return holds(
                          ConfidenceInterval.ofShare(found, rows - found, 0, Stop.ENOUGH_ROWS),
                          share);
                    }),
                coverage(
                    run ->
                        holds(
                            ConfidenceInterval.ofMean(
                                hits.inverseCumulativeProbability(run),
                                rows,
                                0,
                                Stop.ENOUGH_ROWS,
                                0,
                                1),
                            share)),
                coverage(
                    run ->
                        holds(
                            ConfidenceInterval.ofCount(
                                403,
                                misses.inverseCumulativeProbability(run),
                                0,
                                Stop.ENOUGH_HITS,
                                1_000_000_000),
                            share * 1e9))))
        .allMatch(covered -> covered >= 0.935);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.0001, 0.001, 0.01, 0.03, 0.1, 0.25, 0.49, 0.9})
  void aSampleIsLargeEnoughForItsError(double error) {
    long rows = ConfidenceInterval.rowsForShare(error);
    var widest = ConfidenceInterval.ofShare(rows / 2, rows - rows / 2, 0, Stop.ENOUGH_ROWS);
    assertThat(widest.high() - widest.low()).isLessThanOrEqualTo(2 * error);

    rows = ConfidenceInterval.rowsForMean(error);
    var mean = ConfidenceInterval.ofMean(rows / 2.0, rows, 0, Stop.ENOUGH_ROWS, 0, 1);
    assertThat(mean.high() - mean.low()).isLessThanOrEqualTo(2 * error);

    long hits = ConfidenceInterval.hitsForShare(error);
    var rare = ConfidenceInterval.ofShare(hits, hits * 1000, 0, Stop.ENOUGH_HITS);
    assertThat(rare.low() / rare.estimate()).isGreaterThanOrEqualTo(1 - error);
    assertThat(rare.high() / rare.estimate()).isLessThanOrEqualTo(1 + error);
  }

  @Test
  void theUsualErrorsTakeTheDocumentedSamples() {
    assertThat(ConfidenceInterval.rowsForShare(0.01)).isEqualTo(9_704);
    assertThat(ConfidenceInterval.rowsForMean(0.01)).isEqualTo(18_445);
    assertThat(ConfidenceInterval.hitsForShare(0.1)).isEqualTo(403);
  }

  @Test
  void unknownRowsAreMissesForTheLowEndAndHitsForTheHighEnd() {
    var interval = ConfidenceInterval.ofShare(100, 300, 20, Stop.ENOUGH_ROWS);
    assertThat(interval.low())
        .isEqualTo(ConfidenceInterval.ofShare(100, 320, 0, Stop.ENOUGH_ROWS).low());
    assertThat(interval.estimate()).isEqualTo(0.25);
    assertThat(interval.high())
        .isEqualTo(ConfidenceInterval.ofShare(120, 300, 0, Stop.ENOUGH_ROWS).high());
    assertThat(ConfidenceInterval.ofMean(12, 3, 1, Stop.ALL_ROWS, -4, 8))
        .isEqualTo(new ConfidenceInterval(2, 4, 5));
  }
}
