package dev.lanternfish.calls.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lanternfish.calls.spending.QuotaUse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PermitWaitsTest {
  private static final long MILLISECOND = 1_000_000;

  /** In each 200 ms the sender waits for a permit, is late, and then has nothing to send. */
  @ParameterizedTest
  @CsvSource({
    "200, 0, 1, 0",
    "100, 0, 0.5, 0",
    "170, 30, 1, 0",
    "60, 140, 0.5, 0.5",
    "10, 90, 0.25, 0.25"
  })
  void timeIsDividedByWhatTheSenderDid(long waits, long late, double used, double missed) {
    var measure = new PermitWaits(0);
    long now = 0;
    for (; now < 20_000 * MILLISECOND; now += 200 * MILLISECOND) {
      measure.resumed(now);
      measure.forPermit(now + waits * MILLISECOND);
      measure.resumed(now + (waits + late) * MILLISECOND);
    }

    QuotaUse use = measure.lately(now);
    assertThat(use.used()).isCloseTo(used, within(0.03));
    assertThat(use.missed()).isCloseTo(missed, within(0.03));
  }

  @Test
  void aSenderThatNeverWaitsHasUsedWhatItSent() {
    var measure = new PermitWaits(0);
    long now = 0;
    for (; now < 20_000 * MILLISECOND; now += 20 * MILLISECOND) {
      measure.resumed(now);
      measure.sent(0.014);
    }

    assertThat(measure.lately(now).used()).isCloseTo(0.7, within(0.03));
  }
}
