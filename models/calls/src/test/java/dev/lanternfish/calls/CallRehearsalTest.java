package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class CallRehearsalTest {
  @Test
  void everyMessageSurvivesItsEncoding() {
    assertThatNoException().isThrownBy(CallRehearsal::run);
  }
}
