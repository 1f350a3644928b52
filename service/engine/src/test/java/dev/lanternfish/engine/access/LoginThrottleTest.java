package dev.lanternfish.engine.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
  private long now;
  private final LoginThrottle throttle = new LoginThrottle(() -> now);

  @BeforeEach
  void useUpTheFreeFailures() {
    for (int i = 0; i < LoginThrottle.FREE_FAILURES; i++) {
      assertThat(throttle.delay("ana", "a", false)).hasValue(Duration.ZERO);
    }
  }

  @Test
  void guessesInParallelTakeTurnsAndThenLearnNothing() {
    for (int turn = 1; turn <= 10; turn++) {
      assertThat(throttle.delay("ana", "a", false)).hasValue(Duration.ofSeconds(turn));
    }
    assertThat(throttle.delay("ana", "a", false)).isEmpty();
    assertThat(throttle.delay("ana", "a", true)).isEmpty();
    now += Duration.ofSeconds(11).toNanos();
    assertThat(throttle.delay("ana", "a", true)).hasValue(Duration.ZERO);
  }

  @Test
  void theRightPasswordWaitsItsTurnOnce() {
    assertThat(throttle.delay("ana", "a", true)).hasValue(LoginThrottle.TURN);
    assertThat(throttle.delay("ana", "a", true)).hasValue(Duration.ZERO);
  }

  @Test
  void otherUsersAndAddressesDoNotWait() {
    assertThat(throttle.delay("bo", "a", true)).hasValue(Duration.ZERO);
    assertThat(throttle.delay("ana", "b", true)).hasValue(Duration.ZERO);
  }
}
