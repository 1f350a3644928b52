package dev.lanternfish.engine.access;

import com.google.common.base.Ascii;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Slows the guessing of passwords. After a few failures for one user from one address, attempts
 * take turns, right or wrong, so that neither waiting nor trying in parallel tells them apart
 * sooner. Nobody is locked out. Thread-safe.
 */
final class LoginThrottle {
  static final int FREE_FAILURES = 10;
  static final Duration TURN = Duration.ofSeconds(1);
  static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  static final int CHECKS_AT_ONCE = 4;

  private static final class Failures {
    private final Semaphore checks = new Semaphore(CHECKS_AT_ONCE, true);
    private volatile int count;
    private long nextTurnNanos;
  }

  private final LongSupplier nanoTime;
  private final Cache<List<String>, Failures> recent =
      CacheBuilder.newBuilder()
          .maximumSize(10_000)
          .expireAfterAccess(Duration.ofMinutes(15))
          .build();

  LoginThrottle(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** How long to keep back the verdict on an attempt, or nothing if too many are waiting. */
  synchronized Optional<Duration> delay(String user, String address, boolean right) {
    Failures failures = failuresOf(user, address);
    Optional<Duration> wait = takeTurn(failures);
    wait.ifPresent(_ -> note(failures, right));
    return wait;
  }

  /**
   * Runs a costly check of a password once it is its turn. Empty if too many are waiting, in which
   * case it is never run.
   */
  Optional<Boolean> check(String user, String address, BooleanSupplier isRight) {
    Failures failures = failuresOf(user, address);
    while (!Uninterruptibles.tryAcquireUninterruptibly(failures.checks, LONGEST_WAIT)) {
      if (failures.count >= FREE_FAILURES) {
        return Optional.empty();
      }
    }
    try {
      return takeTurn(failures)
          .map(
              wait -> {
                Uninterruptibles.sleepUninterruptibly(wait);
                boolean right = isRight.getAsBoolean();
                note(failures, right);
                return right;
              });
    } finally {
      failures.checks.release();
    }
  }

  private Failures failuresOf(String user, String address) {
    return recent
        .asMap()
        .computeIfAbsent(List.of(Ascii.truncate(user, 100, ""), address), _ -> new Failures());
  }

  private synchronized Optional<Duration> takeTurn(Failures failures) {
    long now = nanoTime.getAsLong();
    long wait = failures.count < FREE_FAILURES ? 0 : Math.max(0, failures.nextTurnNanos - now);
    if (wait > LONGEST_WAIT.toNanos()) {
      return Optional.empty();
    }
    failures.nextTurnNanos = now + wait + TURN.toNanos();
    return Optional.of(Duration.ofNanos(wait));
  }

  private synchronized void note(Failures failures, boolean right) {
    failures.count = right ? 0 : failures.count + 1;
  }
}
