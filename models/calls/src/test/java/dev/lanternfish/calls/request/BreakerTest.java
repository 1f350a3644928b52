package dev.lanternfish.calls.request;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BreakerTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openRequestsSpeakAgainstQuickFailuresAndNotAgainstTimeouts(boolean timedOut) {
    var breaker = new Breaker();
    for (int request = 0; request < 1000; request++) {
      var _ = breaker.send();
    }
    for (int number = 1; number <= 10; number++) {
      breaker.failed(number, 0, timedOut);
    }
    assertThat(breaker.isOpen()).isEqualTo(timedOut);
  }
}
