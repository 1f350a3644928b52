package dev.lanternfish.scheduler.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void readsBackWhatItWrote() {
    assertThat(Rehearsal.run()).isEqualTo(1000);
  }
}
