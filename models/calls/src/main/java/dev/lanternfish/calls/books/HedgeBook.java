package dev.lanternfish.calls.books;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;

/** Decides, for one call site across the cluster, when requests are hedged and how many. */
final class HedgeBook {
  private static final double TIMES_MEDIAN = 3;

  /** Below this, a pause of the JVM would look like a straggler. */
  private static final long EARLIEST_MILLIS = 500;

  /**
   * A slow moment can use up the cap on requests that were about to finish. As much again is kept
   * for those that are this many times older still, which are sure to be stragglers.
   */
  private static final long LATE_FACTOR = 3;

  private static final long FREE_HEDGES = 8;
  private static final long CALLS_PER_HEDGE = 50;
  private static final long LOSSES_BEFORE_JUDGING = 16;
  private static final long LOSSES_PER_WIN = 3;
  private static final long SAMPLES_TO_TRUST = 5;

  private final long limit;
  private final Map<Long, Long> allowedByAccount = new HashMap<>();
  private final Set<Long> toldToWaitLonger = new HashSet<>();
  private long allowedInAll;

  HedgeBook(long limit) {
    this.limit = limit;
  }

  /**
   * The geometric mean, which nodes can add up. It equals the median of log-normal latencies, and a
   * slow tail hardly moves it.
   */
  static OptionalDouble medianMillis(Collection<Reports.Site> sites, OptionalDouble remembered) {
    long timed = sites.stream().mapToLong(Reports.Site::timed).sum();
    if (timed == 0 || (timed < SAMPLES_TO_TRUST && remembered.isPresent())) {
      return remembered;
    }
    return OptionalDouble.of(
        Math.expm1(sites.stream().mapToDouble(Reports.Site::logMillis).sum() / timed));
  }

  Reports.Hedges grant(
      long account, long wanted, Collection<Reports.Site> sites, OptionalDouble remembered) {
    long calls = 0;
    long won = 0;
    long lost = 0;
    for (Reports.Site site : sites) {
      calls += site.stats().calls() - site.stats().hedges();
      won += site.hedgesWon();
      lost += site.hedgesLost();
    }
    boolean losing = lost >= LOSSES_BEFORE_JUDGING && lost > LOSSES_PER_WIN * won;
    long share = losing ? 0 : FREE_HEDGES + calls / CALLS_PER_HEDGE;
    long earlyCap = Math.min(limit, share);
    long lateCap = Math.min(limit, 2 * share);
    long cap = toldToWaitLonger.remove(account) ? lateCap : earlyCap;
    long before = allowedByAccount.getOrDefault(account, 0L);
    long more = Math.max(0, Math.min(wanted - before, cap - allowedInAll));
    allowedByAccount.put(account, before + more);
    allowedInAll += more;
    OptionalDouble median = medianMillis(sites, remembered);
    if (median.isEmpty() || (allowedInAll >= lateCap && more == 0 && wanted > before)) {
      return new Reports.Hedges(0, before + more);
    }
    long afterMillis = Math.max(EARLIEST_MILLIS, Math.round(TIMES_MEDIAN * median.getAsDouble()));
    if (allowedInAll >= earlyCap && more == 0) {
      toldToWaitLonger.add(account);
      afterMillis *= LATE_FACTOR;
    }
    return new Reports.Hedges(afterMillis, before + more);
  }
}
