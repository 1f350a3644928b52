package dev.lanternfish.store;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A monotonic clock and a way to wait on it, which a simulation replaces. */
public interface Sleeper {
  /** Ignores interrupts: a commit that has been sent must be seen through. */
  Sleeper SYSTEM =
      new Sleeper() {
        @Override
        public long nanoTime() {
          return System.nanoTime();
        }

        @Override
        public void sleep(Duration duration) {
          Uninterruptibles.sleepUninterruptibly(duration);
        }
      };

  long nanoTime();

  void sleep(Duration duration);

  /** Completes after the delay, on a thread that must not be blocked. Completing it frees it. */
  default CompletableFuture<Boolean> after(Duration delay) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns whether the future has ended, in any way, within the limit. Ignores interrupts. */
  default boolean await(CompletableFuture<?> future, Duration limit) {
    if (!future.isDone()) {
      CompletableFuture<Boolean> over = after(limit);
      var _ = future.whenComplete((_, _) -> over.complete(true));
      over.join();
    }
    return future.isDone();
  }
}
