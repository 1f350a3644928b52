package dev.lanternfish.calls.flight;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.Spool;
import io.airlift.slice.Slice;
import java.util.concurrent.atomic.AtomicLong;

/** An owner's memory and disk for calls, with the last quarter kept for small statements. */
final class CallBudget {
  private static final int SMALL_SHARE_ONE_IN = 64;
  private static final int LARGE_STATEMENT_BYTES = 256 << 10;

  /** The texts that one statement may have on this node's disk. */
  private static final long DISK_BYTES = 2L << 30;

  /** One statement's answers that may wait for slow askers, or be on their way from the store. */
  static final int ANSWER_BYTES = 4 << 20;

  private final long limit;
  private final Texts texts;
  private final AtomicLong bytes = new AtomicLong();
  private int holders;

  CallBudget(long memoryBytes, Spool spool) {
    limit = memoryBytes;
    texts = new Texts(spool, memoryBytes / 4);
  }

  /** Any thread. */
  long bytes() {
    return bytes.get();
  }

  /** One statement's part. */
  final class Share {
    private long held;
    private long spooled;
    private long undelivered;
    private Runnable onDrained = () -> {};

    /** A statement that holds nothing gets in whatever its size, so that none waits for ever. */
    boolean admits(long overhead, int textBytes) {
      boolean spools = texts.wouldSpool(textBytes);
      long size = overhead + (spools ? 0L : textBytes);
      long all = bytes.getPlain();
      // However many there are, those that count as small cannot fill the last quarter.
      boolean small =
          held == 0 || held + size <= limit / Math.max(SMALL_SHARE_ONE_IN, 8L * holders);
      return (small ? all < limit : all + size <= limit / 4 * 3)
          && (!spools || spooled < DISK_BYTES);
    }

    /** While this is true, no more answers are read from the store or bought. */
    boolean isBackedUp() {
      return undelivered > ANSWER_BYTES;
    }

    void onDrained(Runnable task) {
      onDrained = task;
    }

    /** Counts answers that wait for their link. */
    void holdAnswer(long change) {
      boolean backedUp = isBackedUp();
      undelivered += change;
      hold(change);
      if (backedUp && !isBackedUp()) {
        onDrained.run();
      }
    }

    boolean isLarge() {
      return held + spooled > LARGE_STATEMENT_BYTES;
    }

    void hold(long change) {
      holders += Long.signum(held + change) - Long.signum(held);
      held += change;
      checkState(held >= 0, "more memory was given back than was held");
      bytes.setRelease(bytes.getPlain() + change);
    }

    Texts.Text keep(Slice text) {
      Texts.Text kept = texts.keep(text);
      count(kept, kept.length());
      return kept;
    }

    void release(Texts.Text text) {
      count(text, -text.length());
      text.release();
    }

    private void count(Texts.Text text, long change) {
      if (text.isSpooled()) {
        spooled += change;
      } else {
        hold(change);
      }
    }
  }
}
