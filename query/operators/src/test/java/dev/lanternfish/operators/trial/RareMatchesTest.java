package dev.lanternfish.operators.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.plan.Limit;
import org.junit.jupiter.api.Test;

class RareMatchesTest {
  private static final int GROUPS = 500;
  private static final int GROUP_ROWS = 6;

  /** A wave stands for the time of one call. */
  @Test
  @KnownBug(value = "Z3804", failure = "to be less than: 750")
  void groupsInWhichNoRowPassesAreTriedSeveralRowsAtATime() {
    var groups = new TrialLevel(32);
    TrialLevel rows = groups.nested();
    TrialSearch first = groups.begin(null, new byte[0], Limit.ALL, 1, null);
    int waves = 0;
    for (int opened = 0; opened < GROUPS || !first.isIdle(); waves++) {
      for (; opened < GROUPS && first.canOpen(); opened++) {
        rows.begin(groups.openTrial(first), new byte[0], GROUP_ROWS, 1, null);
      }
      rows.openTrials(true).forEach(row -> row.search.decide(row, Trial.Outcome.REJECTED));
      while (rows.hasRipe()) {
        TrialSearch ended = rows.takeRipe();
        rows.remove(ended);
        first.decide(requireNonNull(ended.owner), Trial.Outcome.REJECTED);
      }
      assertThat(waves).isLessThan(GROUPS * GROUP_ROWS / 4);
    }
  }
}
