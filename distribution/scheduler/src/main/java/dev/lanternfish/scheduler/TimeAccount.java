package dev.lanternfish.scheduler;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.LongSupplier;

/**
 * Where a statement's time went, as its coordinator saw it. Each moment counts for exactly one
 * step, so the steps add up to the whole. Thread-safe.
 */
public final class TimeAccount {
  public enum Step {
    /** Behind its user's other statements, for a core. */
    TURN,
    /** Reading the newest catalog. */
    CATALOG,
    /** Parsing, binding, planning, sending rows, and whatever else its session computes. */
    SESSION,
    /** For a place in its resource group, for memory or for a worker. */
    QUEUE,
    /** Listing the splits of its scans. */
    SPLITS,
    /** Until the nodes have taken its tasks. */
    TASKS,
    /** Its tasks run, and no call is open. */
    ROWS,
    /** Most open calls have no request yet: they travel, are looked up, or wait for permits. */
    OWNERS,
    /** Most open calls have been sent. */
    REPLIES,
    /** Under a tenth of its calls are open, and some of those have no request yet. */
    LAST_OWNERS,
    /** Under a tenth of its calls are open, and all of those have been sent. */
    LAST_REPLIES,
    /** For the last figures of its tasks and its owners. */
    FIGURES,
    /** For the store to take its audit record. */
    AUDIT
  }

  /** Goes back to the step before. */
  public interface Span extends AutoCloseable {
    @Override
    void close();
  }

  private static final double LEAST_SHOWN_NANOS = 0.5e6;

  private final LongSupplier clock;
  private final long[] nanos = new long[Step.values().length];
  private Step current = Step.SESSION;
  private long since;
  private int attempts;

  public TimeAccount() {
    this(System::nanoTime);
  }

  TimeAccount(LongSupplier clock) {
    this.clock = clock;
    since = clock.getAsLong();
  }

  /** For the statement's own thread. */
  public synchronized Span in(Step step) {
    Step before = current;
    enter(step);
    return () -> enter(before);
  }

  /** Tells the steps of running tasks apart. It has no effect in any other step. */
  public synchronized void refine(Step step) {
    if (current.compareTo(Step.ROWS) >= 0 && current.compareTo(Step.LAST_REPLIES) <= 0) {
      enter(step);
    }
  }

  /** Counts one run of a plan. */
  public synchronized void attempted() {
    attempts++;
  }

  private synchronized void enter(Step step) {
    long now = clock.getAsLong();
    nanos[current.ordinal()] += now - since;
    since = now;
    current = step;
  }

  /** Such as "time: 1250 ms in 1 run: catalog 12, session 8, replies 1230". */
  @Override
  public synchronized String toString() {
    enter(current);
    return String.format(
        Locale.ROOT,
        "time: %.0f ms in %d %s: %s",
        Arrays.stream(nanos).sum() / 1e6,
        attempts,
        attempts == 1 ? "run" : "runs",
        Arrays.stream(Step.values())
            .filter(step -> nanos[step.ordinal()] >= LEAST_SHOWN_NANOS)
            .map(
                step ->
                    Ascii.toLowerCase(step.name()) + " " + Math.round(nanos[step.ordinal()] / 1e6))
            .collect(joining(", ")));
  }
}
