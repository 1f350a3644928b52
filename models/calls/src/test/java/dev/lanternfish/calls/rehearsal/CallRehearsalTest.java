package dev.lanternfish.calls.rehearsal;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class CallRehearsalTest {
  @Test
  void everyMessageSurvivesItsEncoding() {
    assertThatNoException().isThrownBy(CallRehearsal::run);
  }
}
