package dev.lanternfish.engine.job;

import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.Holdup;
import dev.lanternfish.calls.spending.QuotaUse;
import dev.lanternfish.engine.activity.Admission;
import dev.lanternfish.engine.activity.Progress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where a job's time has gone, by sampling what holds it back. Thread-safe. */
final class JobClock {
  enum Cause {
    QUOTA(null),
    REPLIES(null),
    BUSY_WORKERS(null),
    COORDINATOR(null),
    SQL(Standstill.WAIT),
    GATEWAY(null),
    STORE(Progress.STORE),
    WORKERS("a worker"),
    SLOW_OWNER(Holdup.SLOW_OWNER),
    STORED_ANSWERS(Holdup.STORED_ANSWERS),
    BUDGET(Holdup.BUDGET),
    MEMORY("memory"),
    QUEUE(Admission.WAIT),
    BATCHES(Progress.BATCHES),
    OTHER_WRITERS("other writers");

    /** How a reason for waiting begins. */
    private final @Nullable String wait;

    Cause(@Nullable String wait) {
      this.wait = wait;
    }

    static Cause of(@Nullable String waitingFor, Bottleneck pace) {
      if (waitingFor != null) {
        return Arrays.stream(values())
            .filter(cause -> cause.wait != null && waitingFor.startsWith(cause.wait))
            .findFirst()
            .orElse(GATEWAY);
      }
      return switch (pace) {
        case QUOTA -> QUOTA;
        case REPLIES -> REPLIES;
        case NO_CALLS -> SQL;
      };
    }
  }

  private final Map<String, Double> seconds;
  private long sampledNanos = System.nanoTime();

  JobClock(Map<String, Double> earlierRuns) {
    seconds = new TreeMap<>(earlierRuns);
  }

  /** For a job that was never stopped: no coordinator ran it for the rest of its age. */
  synchronized void fillUpTo(Duration age) {
    double counted = seconds.values().stream().mapToDouble(Double::doubleValue).sum();
    add(Cause.COORDINATOR, Deadline.seconds(age) - counted);
  }

  /**
   * Gives the time since the last sample to this cause, and returns the totals. While calls flow,
   * the quota answers only for the part of it that was used.
   */
  synchronized Map<String, Double> advance(Cause cause, QuotaUse use) {
    long now = System.nanoTime();
    double passed = (now - sampledNanos) / 1e9;
    sampledNanos = now;
    if (cause == Cause.QUOTA || cause == Cause.REPLIES) {
      add(Cause.QUOTA, passed * use.used());
      add(Cause.BUSY_WORKERS, passed * use.missed());
      add(Cause.REPLIES, passed * use.unwanted());
    } else {
      add(cause, passed);
    }
    return Map.copyOf(seconds);
  }

  private void add(Cause cause, double more) {
    if (more > 0) {
      seconds.merge(cause.name().toLowerCase(Locale.ROOT).replace('_', ' '), more, Double::sum);
    }
  }
}
