package dev.lanternfish.calls.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when gathered frames go out. Waking a thread on each of two nodes costs more than a row
 * does, so frames wait for company, unless they are a large part of what their lane has open. A
 * small query is then never delayed much, and a job is not delayed at all: its queue hides the
 * wait.
 */
public final class Flusher {
  private static final long LINGER = MILLISECONDS.toNanos(100);
  public static final int URGENT_SHARE = 8;

  /** Something that holds frames back. */
  public interface Flushable {
    void flush();
  }

  private final Loop loop;
  private final Set<Flushable> soon = new LinkedHashSet<>();
  private final Set<Flushable> later = new LinkedHashSet<>();

  public Flusher(Loop loop) {
    this.loop = loop;
  }

  /** Schedules a flush for a lane that holds back {@code held} frames and has {@code open} asks. */
  public void schedule(Flushable target, int held, int open) {
    if ((long) held * URGENT_SHARE >= open) {
      soon(target);
    } else {
      later(target);
    }
  }

  /** Once the loop has finished what it is doing. */
  public void soon(Flushable target) {
    if (soon.isEmpty()) {
      loop.execute(() -> flush(soon));
    }
    soon.add(target);
  }

  public void later(Flushable target) {
    if (later.isEmpty()) {
      loop.schedule(() -> flush(later), LINGER);
    }
    later.add(target);
  }

  private static void flush(Set<Flushable> targets) {
    List<Flushable> due = List.copyOf(targets);
    targets.clear();
    due.forEach(Flushable::flush);
  }
}
