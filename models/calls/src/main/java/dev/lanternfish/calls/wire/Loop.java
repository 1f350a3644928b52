package dev.lanternfish.calls.wire;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The one thread on which a node's call path runs, with its clocks and its dice. Nothing on the
 * path takes time or chance from elsewhere, so a simulation can replace all three.
 */
public interface Loop extends Executor {
  /** A steady clock that starts near zero, so that its readings can be compared. */
  long nanos();

  /** The time of day, for what is stored. */
  long epochMillis();

  RandomGenerator random();

  void schedule(Runnable task, long delayNanos);

  /** Runs the task again and again, with this pause between. */
  default void repeat(Runnable task, long pauseNanos) {
    schedule(
        () -> {
          repeat(task, pauseNanos);
          task.run();
        },
        pauseNanos);
  }

  static Loop on(EventLoop thread) {
    long origin = System.nanoTime();
    return new Loop() {
      @Override
      public long nanos() {
        return System.nanoTime() - origin;
      }

      @Override
      public long epochMillis() {
        return System.currentTimeMillis();
      }

      @Override
      public RandomGenerator random() {
        return ThreadLocalRandom.current();
      }

      @Override
      public void schedule(Runnable task, long delayNanos) {
        if (!thread.isShuttingDown()) {
          thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        }
      }

      @Override
      public void execute(Runnable task) {
        try {
          thread.execute(task);
        } catch (RejectedExecutionException e) {
          // The node is stopping, and its peers will ask elsewhere.
        }
      }
    };
  }
}
