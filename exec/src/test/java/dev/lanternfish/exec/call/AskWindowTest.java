package dev.lanternfish.exec.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AskWindowTest {
  private final AskWindow window = new AskWindow(1000, 16, 1000);

  @Test
  void doublesInARoundTripWhileTheOwnersAreIdle() {
    window.answered(1000, 1000, 0);
    assertThat(window.rows()).isEqualTo(2000);
  }

  @Test
  void staysPutWhileItIsNotWhatHoldsRowsBack() {
    window.answered(100, 100, 0);
    assertThat(window.rows()).isEqualTo(1000);
  }

  @Test
  void shrinksUnderALongQueueButNeverCloses() {
    window.answered(1000, 1000, 5000);
    assertThat(window.rows()).isEqualTo(500);
    window.answered(10_000, 500, 5000);
    assertThat(window.rows()).isEqualTo(16);
  }

  @Test
  void storedAnswersDoNotOpenItWithoutEnd() {
    window.answered(10_000_000, 10_000_000, 0);
    assertThat(window.rows()).isEqualTo(60_000);
  }
}
