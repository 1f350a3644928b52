package dev.lanternfish.exec.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A machine of 8 cores, on which the calls' thread queues in any tenth of a second that is full.
 */
class SpareCoresTest {
  private static final int CORES = 8;
  private static final long MILLISECOND = 1_000_000;
  private static final long PERIOD = 100 * MILLISECOND;

  @ParameterizedTest
  @CsvSource({"0, 7.9, 8", "2, 4.8, 6.2", "4, 3.2, 4.2", "7.5, 1.9, 2.2", "20, 1.9, 2.2"})
  void backgroundTurnsGetWhatTheRestLeavesAndAtLeastAQuarter(
      double otherCores, double least, double most) {
    var random = new Random(1);
    var spare = new SpareCores(CORES, 0);
    long[] busyUntil = new long[CORES];
    long[] turn = new long[CORES];
    long waited = 0;
    long ranInPeriod = 0;
    long ran = 0;
    for (long now = 0; now < 600 * PERIOD; now += MILLISECOND) {
      for (int thread = 0; thread < CORES; thread++) {
        if (busyUntil[thread] == now && turn[thread] > 0) {
          spare.charge(turn[thread] - 10 * MILLISECOND, now);
        }
        if (busyUntil[thread] <= now && spare.nanosUntilTurn(now) <= 0) {
          spare.charge(10 * MILLISECOND, now);
          turn[thread] = random.nextInt(1, 25) * MILLISECOND;
          busyUntil[thread] = now + turn[thread];
        }
        ranInPeriod += busyUntil[thread] > now ? MILLISECOND : 0;
      }
      if (now % PERIOD == PERIOD - MILLISECOND) {
        waited += otherCores + (double) ranInPeriod / PERIOD > CORES ? PERIOD / 2 : 0;
        spare.review(waited, now);
        ran += ranInPeriod;
        ranInPeriod = 0;
      }
    }

    assertThat((double) ran / (600 * PERIOD)).isBetween(least, most);
  }
}
