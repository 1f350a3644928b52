package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayPaceTest {
  /** Eighty lanes ask for a lost piece every 100 ms, for a minute. */
  @ParameterizedTest
  @CsvSource({"100000, 0.5, 120", "50, 1, 20", "100000, 2.5, 300", "50, 100, 75"})
  void lostPiecesTakeTurnsByTheirBacklog(double rowsPerSecond, double backlog, int starts) {
    var pace = new ReplayPace(rowsPerSecond, 0);
    int started = 0;
    for (int millis = 0; millis < 60_000; millis += 100) {
      for (int lane = 0; lane < 80; lane++) {
        started += pace.tryStart(MILLISECONDS.toNanos(millis), backlog) ? 1 : 0;
      }
    }
    assertThat(started).isEqualTo(starts);
  }
}
