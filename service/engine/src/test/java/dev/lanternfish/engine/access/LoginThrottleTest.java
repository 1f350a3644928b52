package dev.lanternfish.engine.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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

  @Test
  void aCostlyCheckWaitsForItsTurnAndIsNotRunWithoutOne() {
    IntStream.range(0, 10).forEach(_ -> throttle.delay("ana", "a", false));
    assertThat(throttle.check("ana", "a", () -> fail("the directory was asked"))).isEmpty();
  }

  @Test
  void rightPasswordsInParallelAllPassAFewAtATime() throws Exception {
    var open = new AtomicInteger();
    var most = new AtomicInteger();
    Callable<Optional<Boolean>> login =
        () ->
            throttle.check(
                "bo",
                "a",
                () -> {
                  most.accumulateAndGet(open.incrementAndGet(), Math::max);
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                  open.decrementAndGet();
                  return true;
                });
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(threads.invokeAll(Collections.nCopies(100, login)))
          .extracting(Future::resultNow)
          .containsOnly(Optional.of(true));
    }
    assertThat(most).hasValueBetween(1, LoginThrottle.CHECKS_AT_ONCE);
  }
}
