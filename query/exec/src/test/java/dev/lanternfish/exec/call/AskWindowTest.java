package dev.lanternfish.exec.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AskWindowTest {
  private static final long FLOOR = 3000;
  private final AskWindow window = new AskWindow(16_000, 8, 16);

  @Test
  void moreThanDoublesInARoundTripWhileTheOwnersAreIdle() {
    window.answered(FLOOR, FLOOR, FLOOR, 0);
    assertThat(window.rows()).isGreaterThan(2 * FLOOR);
  }

  @Test
  void staysPutWhileItIsNotWhatHoldsRowsBack() {
    window.answered(100, 100, 100, 0);
    assertThat(window.rows()).isEqualTo(FLOOR);
  }

  @Test
  void shrinksUnderALongQueueButKeepsItsShare() {
    window.answered(FLOOR, FLOOR, FLOOR, 0);
    window.answered(1_000_000, 1_000_000, FLOOR, 5000);
    assertThat(window.rows()).isEqualTo(FLOOR);
  }

  @Test
  void narrowsDuringAReplayUntilAnAnswerIsPaidFor() {
    AskWindow wide = new AskWindow(240_000, 8, 16);
    wide.answered(10_000, 0, 45_000, 0);
    assertThat(wide.rows()).isEqualTo(8192);

    wide.answered(100, 1, 8192, 0);
    assertThat(wide.rows()).isEqualTo(45_000);
  }

  @Test
  void storedAnswersOpenOnlyASmallWindow() {
    window.answered(FLOOR, 0, FLOOR, 0);
    assertThat(window.rows()).isEqualTo(FLOOR);

    AskWindow small = new AskWindow(50, 80, 16);
    for (int round = 0; round < 100; round++) {
      small.answered(small.rows(), 0, small.rows(), 0);
    }
    assertThat(small.rows()).isBetween(2000L, 6000L);
  }
}
