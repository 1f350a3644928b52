package dev.lanternfish.store.catalog;

import dev.lanternfish.store.Sleeper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs blocking code one step at a time, in an order and on a clock that a seed decides. Each
 * process is the scheduler of its virtual threads, and of all that those start. The JVM must open
 * {@code java.lang}, since that is not a public API yet.
 */
final class SimulatedWorld {
  private record Timer(long at, long order, Runnable action) {}

  final Random random;
  private final List<Runnable> ready = new ArrayList<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::order));
  private final List<Throwable> failures = new ArrayList<>();
  private long now;
  private long timersSet;

  SimulatedWorld(long seed) {
    random = new Random(seed);
  }

  long now() {
    return now;
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  Duration upTo(Duration most) {
    return Duration.ofNanos(random.nextLong(most.toNanos()));
  }

  <T> T anyOf(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** The action must not block. */
  void schedule(Duration delay, Runnable action) {
    timers.add(new Timer(now + delay.toNanos(), timersSet++, action));
  }

  /** Throws what any thread has thrown. False if the time ran out first. */
  boolean runUntil(BooleanSupplier done, Duration limit) {
    for (long end = now + limit.toNanos(); !done.getAsBoolean(); ) {
      if (!ready.isEmpty()) {
        ready.remove(random.nextInt(ready.size())).run();
      } else if (timers.peek() instanceof Timer next && next.at <= end) {
        now = timers.remove().at;
        next.action.run();
      } else {
        now = end;
        return false;
      }
      if (!failures.isEmpty()) {
        throw new AssertionError(failures.getFirst());
      }
    }
    return true;
  }

  /** Threads that can be paused and killed together, and their clock. */
  final class Process implements Sleeper {
    private final Thread carrier = Thread.currentThread();
    private final Thread.Builder threads = builderOn(this::submit);
    private long pausedUntil;
    private boolean dead;

    /** The time that its clock has missed, as that of a suspended machine does. */
    private long missed;

    void start(Runnable task) {
      threads.uncaughtExceptionHandler((_, e) -> failures.add(e)).start(task);
    }

    private void submit(Runnable step) {
      // A real timeout may wake a thread of a process that was killed, or of a finished run.
      Thread current = Thread.currentThread();
      if (current.isVirtual() || current.equals(carrier)) {
        ready.add(() -> run(step));
      }
    }

    private void run(Runnable step) {
      if (dead) {
        return;
      } else if (now < pausedUntil) {
        schedule(Duration.ofNanos(pausedUntil - now), () -> submit(step));
        return;
      }
      step.run();
    }

    void pause(Duration time, boolean clockToo) {
      if (now >= pausedUntil) {
        pausedUntil = now + time.toNanos();
        missed += clockToo ? time.toNanos() : 0;
      }
    }

    void kill() {
      dead = true;
    }

    boolean isDead() {
      return dead;
    }

    @Override
    public long nanoTime() {
      return now - missed;
    }

    @Override
    public void sleep(Duration duration) {
      after(duration).join();
    }

    @Override
    public CompletableFuture<Boolean> after(Duration delay) {
      var timer = new CompletableFuture<Boolean>();
      schedule(
          delay,
          () -> {
            if (!timer.isDone()) {
              start(() -> timer.complete(true));
            }
          });
      return timer;
    }
  }

  private static Thread.Builder builderOn(Executor scheduler) {
    try {
      var constructor =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return (Thread.Builder) constructor.newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no way to schedule virtual threads", e);
    }
  }
}
