package dev.lanternfish.core;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import org.jspecify.annotations.Nullable;

/** How full the heap really is. It goes by the old generation, where all that lasts ends up. */
public final class Heap {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory();
  private static final MemoryPoolMXBean OLD =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .findFirst()
          .orElseThrow();

  /** Above this share, only a collection can tell garbage from what is in use. */
  private static final double DOUBTFUL_SHARE = 0.8;

  /** The rest is kept for all that cannot be refused. The gap keeps collections far apart. */
  private static final double STATEMENTS_SHARE = 0.7;

  private static final double EXHAUSTED_SHARE = 0.95;

  private Heap() {}

  /**
   * Fails with 53200 unless there is room for this much more.
   *
   * @param recent what the caller has taken already, which may all be young and still in use
   */
  static void require(long bytes, long recent) {
    if (!fits(bytes + Math.min(recent, young()), DOUBTFUL_SHARE)
        && (bytes > MAX_BYTES * STATEMENTS_SHARE || !fitsOnceCollected(bytes))) {
      throw shortage(null);
    }
  }

  private static synchronized boolean fitsOnceCollected(long bytes) {
    if (!fits(bytes + young(), STATEMENTS_SHARE)) {
      System.gc();
    }
    return fits(bytes, STATEMENTS_SHARE);
  }

  private static long young() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() - OLD.getUsage().getUsed();
  }

  private static boolean fits(long bytes, double share) {
    return OLD.getUsage().getUsed() + bytes <= MAX_BYTES * share;
  }

  /** Whether it is all but full, and the last collection did not help. */
  public static boolean isExhausted() {
    return !fits(0, EXHAUSTED_SHARE)
        && OLD.getCollectionUsage().getUsed() > MAX_BYTES * EXHAUSTED_SHARE;
  }

  static SqlException shortage(@Nullable Throwable cause) {
    return new SqlException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: this statement or its values need more than the node has free",
        cause);
  }
}
