package dev.lanternfish.engine.activity;

import com.google.common.collect.AbstractIterator;
import java.time.Duration;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** How long a statement has had nothing to run: no plan, or no input for its plan. Thread-safe. */
public final class IdleTime {
  private boolean hasPlan;
  private int awaitedInputs;
  private long sinceNanos = System.nanoTime();

  synchronized void setHasPlan(boolean has) {
    hasPlan = has;
    restart();
  }

  synchronized void restart() {
    sinceNanos = System.nanoTime();
  }

  synchronized boolean exceeds(Duration time) {
    return (!hasPlan || awaitedInputs > 0) && System.nanoTime() - sinceNanos > time.toNanos();
  }

  /** The same items. The wait for each counts as idle. */
  public <T> Iterator<T> awaiting(Iterator<T> input) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable T computeNext() {
        countAwaited(1);
        try {
          return input.hasNext() ? input.next() : endOfData();
        } finally {
          countAwaited(-1);
        }
      }
    };
  }

  private synchronized void countAwaited(int more) {
    awaitedInputs += more;
    restart();
  }
}
