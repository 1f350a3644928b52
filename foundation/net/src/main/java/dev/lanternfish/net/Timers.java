package dev.lanternfish.net;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats tasks on an executor, which by itself would silently end one at its first failure. */
public final class Timers {
  private static final Logger LOG = LoggerFactory.getLogger(Timers.class);

  private Timers() {}

  @CanIgnoreReturnValue
  public static ScheduledFuture<?> repeat(
      ScheduledExecutorService executor, Duration first, Duration pause, Runnable task) {
    return executor.scheduleWithFixedDelay(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            report(e);
          }
        },
        first.toNanos(),
        pause.toNanos(),
        TimeUnit.NANOSECONDS);
  }

  private static void report(Throwable failure) {
    try {
      LOG.warn("A periodic task failed, and will be repeated", failure);
    } catch (OutOfMemoryError _) {
      // The task matters more than its log.
    }
  }
}
