package dev.lanternfish.calls.simulation;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.calls.wire.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/** Simulated time and chance. Events at one instant run in the order in which they were made. */
final class Timeline {
  private record Event(long at, long order, Runnable task) {}

  final SplittableRandom random;

  /** What the nodes' wall clocks are off by. */
  long clockSkewMillis;

  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private long now;
  private long made;
  private int atThisInstant;

  Timeline(long seed) {
    random = new SplittableRandom(seed);
  }

  static long nanos(double seconds) {
    return (long) (seconds * 1e9);
  }

  long now() {
    return now;
  }

  double seconds() {
    return now / 1e9;
  }

  void after(long nanos, Runnable task) {
    events.add(new Event(now + nanos, made++, task));
  }

  void run(double seconds) {
    runUntil(() -> false, seconds);
  }

  /** Says whether the condition came true within so many seconds. */
  boolean runUntil(BooleanSupplier condition, double seconds) {
    long end = now + nanos(seconds);
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().at() > end) {
        now = end;
        return false;
      }
      Event next = events.remove();
      atThisInstant = next.at() == now ? atThisInstant + 1 : 0;
      checkState(atThisInstant < 1_000_000, "time stands still");
      now = next.at();
      next.task().run();
    }
    return true;
  }

  <T> T await(CompletableFuture<T> result) {
    checkState(runUntil(result::isDone, 120), "it does not end");
    return result.join();
  }

  /** A node's loop, which runs nothing once the node is dead, or while it is paused. */
  Loop loop(BooleanSupplier alive, LongUnaryOperator pauseAt) {
    return new Loop() {
      @Override
      public long nanos() {
        return now;
      }

      @Override
      public long epochMillis() {
        return now / 1_000_000 + clockSkewMillis;
      }

      @Override
      public RandomGenerator random() {
        return random;
      }

      @Override
      public void schedule(Runnable task, long delayNanos) {
        after(
            delayNanos + pauseAt.applyAsLong(now + delayNanos),
            () -> {
              if (alive.getAsBoolean()) {
                task.run();
              }
            });
      }

      @Override
      public void execute(Runnable task) {
        schedule(task, 0);
      }
    };
  }
}
