package dev.lanternfish.calls.spending;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;

/** Decides, for one call site across the cluster, when requests are hedged and how many. */
final class HedgeBook {
  private static final double TIMES_MEDIAN = 3;

  /** A site of so many calls can afford to hedge the few per cent that take twice the median. */
  private static final long LARGE_SITE_CALLS = 10_000;

  private static final double LARGE_SITE_TIMES_MEDIAN = 2;

  /** Below this, a pause of the JVM would look like a straggler. */
  private static final long EARLIEST_MILLIS = 500;

  /**
   * A slow moment can use up the cap on requests that were about to finish. As much again is kept
   * for those that are this many times older still, which are sure to be stragglers.
   */
  private static final long LATE_FACTOR = 3;

  private static final long FREE_HEDGES = 8;
  private static final long CALLS_PER_HEDGE = 50;

  /** With slow answers most hedges lose, and the few that win still decide when a job ends. */
  private static final long CALLS_PER_LOSING_HEDGE = 400;

  private static final long LOSSES_BEFORE_JUDGING = 16;
  private static final long LOSSES_PER_WIN = 3;
  private static final long SAMPLES_TO_TRUST = 5;

  private final long limit;
  private final Map<Object, Long> allowedByShare = new HashMap<>();
  private final Set<Object> toldToWaitLonger = new HashSet<>();
  private long allowedInAll;

  HedgeBook(long limit) {
    this.limit = limit;
  }

  /**
   * The geometric mean, which nodes can add up. It equals the median of log-normal latencies, and a
   * slow tail hardly moves it.
   */
  static OptionalDouble medianMillis(Collection<Reports.Site> sites, OptionalDouble remembered) {
    List<Reports.Latency> latencies = sites.stream().map(Reports.Site::latency).toList();
    long timed = latencies.stream().mapToLong(Reports.Latency::timed).sum();
    OptionalDouble usual =
        remembered.isPresent()
            ? remembered
            : latencies.stream()
                .mapToLong(Reports.Latency::usualMillis)
                .filter(ms -> ms > 0)
                .average();
    if (timed == 0 || (timed < SAMPLES_TO_TRUST && usual.isPresent())) {
      return usual;
    }
    return OptionalDouble.of(
        Math.expm1(latencies.stream().mapToDouble(Reports.Latency::logMillis).sum() / timed));
  }

  /** {@code holder} is one owner's part in the site. */
  Reports.Hedges grant(
      Object holder, long wanted, Collection<Reports.Site> sites, OptionalDouble remembered) {
    long calls = 0;
    long won = 0;
    long lost = 0;
    for (Reports.Site site : sites) {
      calls += site.stats().calls() - site.stats().hedges();
      won += site.races().won();
      lost += site.races().lost();
    }
    boolean losing = lost >= LOSSES_BEFORE_JUDGING && lost > LOSSES_PER_WIN * won;
    long share = losing ? calls / CALLS_PER_LOSING_HEDGE : FREE_HEDGES + calls / CALLS_PER_HEDGE;
    long earlyCap = Math.min(limit, share);
    long lateCap = Math.min(limit, 2 * share);
    long cap = toldToWaitLonger.remove(holder) ? lateCap : earlyCap;
    long before = allowedByShare.getOrDefault(holder, 0L);
    long more = Math.max(0, Math.min(wanted - before, cap - allowedInAll));
    allowedByShare.put(holder, before + more);
    allowedInAll += more;

    OptionalDouble median = medianMillis(sites, remembered);
    if (median.isEmpty() || (allowedInAll >= lateCap && more == 0 && wanted > before)) {
      return new Reports.Hedges(0, before + more);
    }
    boolean ample = calls >= LARGE_SITE_CALLS && allowedInAll < earlyCap / 4;
    double times = ample ? LARGE_SITE_TIMES_MEDIAN : TIMES_MEDIAN;
    long afterMillis = Math.max(EARLIEST_MILLIS, Math.round(times * median.getAsDouble()));
    if (allowedInAll >= earlyCap && more == 0) {
      toldToWaitLonger.add(holder);
      afterMillis *= LATE_FACTOR;
    }
    return new Reports.Hedges(afterMillis, before + more);
  }
}
