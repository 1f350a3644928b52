package dev.lanternfish.cluster.permit;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The requests that were sent and are not yet known to have arrived. */
final class Deliveries {
  private static final int SUSPICIOUS_COUNT = 16;
  private static final long SUSPICIOUS_SILENCE = 500 * MILLISECOND;

  private final NavigableMap<Long, Integer> byLedger = new TreeMap<>();
  private int count;
  private long silentSince;

  void sent(long ledger, long now) {
    byLedger.merge(ledger, 1, Integer::sum);
    if (count++ == 0) {
      silentSince = now;
    }
  }

  int count() {
    return count;
  }

  void arrived(long ledger, long now) {
    byLedger.computeIfPresent(ledger, (_, waiting) -> waiting == 1 ? null : waiting - 1);
    count--;
    silentSince = now;
  }

  /** Whether the path seems cut. More requests would only pile up, and arrive in one burst. */
  boolean areStuck(long now) {
    return count >= SUSPICIOUS_COUNT && now - silentSince > SUSPICIOUS_SILENCE;
  }

  /** The oldest ledger that allowed one of them, or the maximum if there is none. */
  long oldestLedger() {
    return byLedger.isEmpty() ? Long.MAX_VALUE : byLedger.firstKey();
  }
}
