package dev.lanternfish.engine.access;

import com.google.common.base.Ascii;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

  private static final class Failures {
    private int count;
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
    List<String> key = List.of(Ascii.truncate(user, 100, ""), address);
    Failures failures = recent.asMap().computeIfAbsent(key, _ -> new Failures());
    long now = nanoTime.getAsLong();
    long wait = failures.count < FREE_FAILURES ? 0 : Math.max(0, failures.nextTurnNanos - now);
    if (wait > LONGEST_WAIT.toNanos()) {
      return Optional.empty();
    }
    if (right) {
      recent.invalidate(key);
    } else {
      failures.count++;
      failures.nextTurnNanos = now + wait + TURN.toNanos();
    }
    return Optional.of(Duration.ofNanos(wait));
  }
}
