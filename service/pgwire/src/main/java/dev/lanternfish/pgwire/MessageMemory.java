package dev.lanternfish.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Makes large messages take turns, so that a few clients sending them at once cannot exhaust the
 * heap. A connection holds its share from before it reads one until it has nothing left to do.
 */
final class MessageMemory {
  // What a byte may grow to: SQL text becomes tokens, a tree and a plan, and a value is copied.
  private static final int SQL_GROWTH = 64;
  private static final int VALUE_GROWTH = 8;
  private static final int UNCOUNTED_MIB = 4;

  private final int totalMib;
  private final Semaphore freeMib;
  private final Duration patience;

  MessageMemory(long bytes, Duration patience) {
    totalMib = Math.toIntExact(bytes >> 20);
    freeMib = new Semaphore(totalMib, true);
    this.patience = patience;
  }

  /** One connection's part. Its calls must not overlap. */
  final class Share {
    private int heldMib;

    /** Blocks until there is room for a message. One that needs more than all waits to be alone. */
    void cover(char type, int length) {
      long mib = (long) length * (type == 'Q' || type == 'P' ? SQL_GROWTH : VALUE_GROWTH) >> 20;
      int wanted = (int) Math.min(mib, totalMib);
      if (mib < UNCOUNTED_MIB || wanted <= heldMib) {
        return;
      }
      // Two connections that waited while holding a part would wait for each other.
      release();
      if (!Uninterruptibles.tryAcquireUninterruptibly(freeMib, wanted, patience)) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "no room for a message of " + length + " bytes while other large statements run");
      }
      heldMib = wanted;
    }

    void release() {
      if (heldMib > 0) {
        freeMib.release(heldMib);
        heldMib = 0;
      }
    }
  }
}
