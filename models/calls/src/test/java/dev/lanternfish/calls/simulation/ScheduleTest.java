package dev.lanternfish.calls.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code -Dseeds=10000} searches further, and {@code -Dseed=N} starts there. */
class ScheduleTest {
  private static final int SEEDS = Integer.getInteger("seeds", 100);
  private static final int FIRST = Integer.getInteger("seed", 0);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void thePromisesHoldUnderRandomFaults(boolean pooled, boolean central) {
    Map<Integer, String> failures = new TreeMap<>();
    for (int seed = FIRST; seed < FIRST + SEEDS && failures.size() < 10; seed++) {
      try {
        Schedule.check(seed, Bug.NONE, directory, pooled, central);
      } catch (AssertionError | RuntimeException e) {
        failures.put(seed, Ascii.truncate(Throwables.getStackTraceAsString(e), 700, ""));
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void aSeedGivesTheSameRunEachTime() {
    for (int seed = 0; seed < 5; seed++) {
      assertThat(Schedule.check(seed, Bug.NONE, directory))
          .isEqualTo(Schedule.check(seed, Bug.NONE, directory));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LATE_PUTS, an answer is paid for once",
    "FAILURES_FORGOTTEN, paid for once|a replay is free",
    "MIXED_UP_REPLY, the answer to",
    "UNCOUNTED_REQUEST, the ledger agrees"
  })
  void aPlantedBugIsNoticed(Bug bug, String check) {
    assertThatThrownBy(
            () -> IntStream.range(0, 20).forEach(seed -> Schedule.check(seed, bug, directory)))
        .hasMessageFindingMatch(check);
  }
}
