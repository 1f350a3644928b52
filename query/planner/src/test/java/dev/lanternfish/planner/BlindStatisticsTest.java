package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.planner.cost.BlindStatistics;
import dev.lanternfish.planner.cost.Estimator;
import org.junit.jupiter.api.Test;

class BlindStatisticsTest {
  /** A join holds the side that is expected to be smaller. */
  @KnownBug(value = "Z3384", failure = "to be less than:")
  @Test
  void aNarrowRangeIsExpectedToBeSmallerThanAWideOne() {
    assertThat(rows("id > 1999999997")).isLessThan(rows("id BETWEEN 1 AND 1999999997"));
  }

  private static double rows(String condition) {
    return new Estimator(new BlindStatistics(new Quillfield()))
        .of(
            Quillfield.bind("SELECT id FROM tickets WHERE " + condition, Quillfield.CONTEXT)
                .query()
                .rel())
        .rows();
  }
}
