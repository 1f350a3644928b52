package dev.lanternfish.scheduler.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TaskWarmUpTest {
  @Test
  void readsBackWhatItWrote() {
    assertThat(TaskWarmUp.run()).isEqualTo(1000);
  }
}
