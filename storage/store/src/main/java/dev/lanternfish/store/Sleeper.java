package dev.lanternfish.store;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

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
}
