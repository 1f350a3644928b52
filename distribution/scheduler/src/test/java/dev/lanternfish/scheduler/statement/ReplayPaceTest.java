package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayPaceTest {
  /** Eighty lanes ask for a lost piece every 100 ms, for a minute. */
  @ParameterizedTest
  @CsvSource({"100000, true, 120", "50, true, 20", "100000, false, 48000"})
  void lostPiecesTakeTurnsOnlyBesideOtherWork(double rowsPerSecond, boolean otherWork, int starts) {
    var pace = new ReplayPace(rowsPerSecond, 0);
    int started = 0;
    for (int millis = 0; millis < 60_000; millis += 100) {
      for (int lane = 0; lane < 80; lane++) {
        started += pace.tryStart(MILLISECONDS.toNanos(millis), otherWork) ? 1 : 0;
      }
    }
    assertThat(started).isEqualTo(starts);
  }
}
