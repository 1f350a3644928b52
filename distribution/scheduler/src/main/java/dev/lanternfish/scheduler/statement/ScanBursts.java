package dev.lanternfish.scheduler.statement;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Has a user's large scans start on few workers while that user has several. Most of them are held
 * as soon as their first reports show their size, and each would first have started and stopped a
 * task on every worker. See journal/analysts-waits.md. Thread-safe.
 */
final class ScanBursts {
  static final IntSupplier UNBOUNDED = () -> Integer.MAX_VALUE;

  private static final int SCANS_AT_FULL_WIDTH = 4;
  private static final int FIRST_WORKERS = 2;
  private static final int GROWTH_PER_SECOND = 4;

  private final LongSupplier nanos;
  private final Multiset<String> scans = ConcurrentHashMultiset.create();

  ScanBursts(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Counts a scan until it has ended. The result says how many workers it may have by now. */
  IntSupplier begin(String user, CompletableFuture<?> ended) {
    int earlier = scans.add(user, 1);
    ended.whenComplete((_, _) -> scans.remove(user));
    if (earlier < SCANS_AT_FULL_WIDTH) {
      return UNBOUNDED;
    }
    long began = nanos.getAsLong();
    return () -> {
      long seconds = TimeUnit.NANOSECONDS.toSeconds(nanos.getAsLong() - began);
      return (int) (FIRST_WORKERS * Math.pow(GROWTH_PER_SECOND, (double) seconds));
    };
  }
}
