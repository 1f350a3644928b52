package dev.lanternfish.calls.spending;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;

/** Decides, for one call site across the cluster, when requests are hedged and how many. */
final class HedgeBook {
  /** A straggler is slower than all but one ordinary request in a thousand, within these bounds. */
  private static final double DEVIATIONS = 3.1;

  private static final double FEWEST_TIMES_MEDIAN = 1.3;
  private static final double MOST_TIMES_MEDIAN = 3;
  private static final double UNKNOWN_SPREAD = Math.log(MOST_TIMES_MEDIAN) / DEVIATIONS;

  /** A site of so many calls can afford to hedge the slowest 2% of its last requests. */
  private static final long LARGE_SITE_CALLS = 10_000;

  private static final double LARGE_SITE_DEVIATIONS = 2;

  /** Below this, a pause of the JVM would look like a straggler. */
  private static final long EARLIEST_MILLIS = 500;

  /**
   * A slow moment can use up the cap on requests that were about to finish. As much again is kept
   * for those that are this many times older still, which are sure to be stragglers, whether or not
   * the early ones have won.
   */
  private static final long LATE_FACTOR = 3;

  private static final long FREE_HEDGES = 8;
  private static final long CALLS_PER_HEDGE = 50;

  /** With slow answers most hedges lose, and the few that win still decide when a job ends. */
  private static final long CALLS_PER_LOSING_HEDGE = 400;

  /** A stall can use up both caps, so more is kept for when only so few stragglers are left. */
  private static final long LAST_FEW = 32;

  private static final long CALLS_PER_LAST_HEDGE = 20;

  /** Of a LIMIT's slack, so much goes to nothing but the last few of the old stragglers. */
  private static final long RESERVE = 4;

  private static final long SAMPLES_FOR_A_MEDIAN = 5;
  private static final long SAMPLES_FOR_A_SPREAD = 30;

  /** The first answers to come are the quick ones, so a running site needs many more. */
  private static final long SAMPLES_TO_STAND_ALONE = 1000;

  private final long limit;
  private final Map<Object, Long> allowedByShare = new HashMap<>();
  private final Set<Object> toldToWaitLonger = new HashSet<>();
  private long allowedInAll;
  private long allowedLate;

  /** Calls that were taken from late owners. They use up the limit, but not the shares. */
  private long moved;

  HedgeBook(long limit) {
    this.limit = limit;
  }

  /** What to remember of a site that has ended. */
  static Optional<Latency> remember(SiteTotals sites, Optional<Latency> before) {
    long timed = sites.timed();
    if (timed == 0 || (timed < SAMPLES_FOR_A_MEDIAN && before.isPresent())) {
      return before;
    }
    Latency own = Latency.of(sites.latencies());
    double spread = before.map(Latency::spread).orElse(UNKNOWN_SPREAD);
    return Optional.of(
        timed < SAMPLES_FOR_A_SPREAD ? new Latency(own.medianMillis(), spread) : own);
  }

  private static OptionalDouble stragglerMillis(
      SiteTotals sites, Optional<Latency> remembered, double deviations) {
    long timed = sites.timed();
    Optional<Latency> usual = remembered.or(() -> usualAtOwners(sites));
    if (timed == 0 && usual.isEmpty()) {
      return OptionalDouble.empty();
    }
    Latency own =
        timed < SAMPLES_FOR_A_MEDIAN && usual.isPresent()
            ? usual.get()
            : Latency.of(sites.latencies());
    double floor =
        timed >= SAMPLES_TO_STAND_ALONE
            ? 0
            : usual.map(known -> known.millisAt(deviations)).orElse(Double.MAX_VALUE);
    return OptionalDouble.of(
        Math.clamp(
            Math.max(floor, own.millisAt(deviations)),
            FEWEST_TIMES_MEDIAN * own.medianMillis(),
            MOST_TIMES_MEDIAN * own.medianMillis()));
  }

  /** A coordinator that has just taken a job over remembers nothing itself. */
  private static Optional<Latency> usualAtOwners(SiteTotals sites) {
    return Optional.of(sites.usualMillis())
        .filter(millis -> millis > 0)
        .map(millis -> new Latency(millis, UNKNOWN_SPREAD));
  }

  /** The age at which an owner that has not reported yet asks for a hedge, or 0 for never. */
  static long firstAfterMillis(SiteTotals sites, Optional<Latency> remembered) {
    OptionalDouble after = stragglerMillis(sites, remembered, DEVIATIONS);
    return after.isEmpty() ? 0 : Math.max(EARLIEST_MILLIS, Math.round(after.getAsDouble()));
  }

  /** Returns how many of so many calls may leave a late owner. */
  int move(int wanted) {
    int granted = Math.clamp(leftBeforeReserve(), 0, wanted);
    moved += granted;
    return granted;
  }

  private long leftBeforeReserve() {
    return limit - Math.min(RESERVE, limit / 4) - moved - allowedInAll;
  }

  long moved() {
    return moved;
  }

  /**
   * Whether a small site has had nearly all its replies. A slow moment has then passed, and the
   * calls that are left need not grow older to show that they straggle.
   */
  private static boolean hasFewLeft(SiteTotals sites) {
    long calls = sites.callsButHedges();
    long open = calls - sites.replies();
    return calls < LARGE_SITE_CALLS && open * CALLS_PER_LAST_HEDGE <= calls;
  }

  /** {@code holder} is one owner's part in the site. */
  Reports.Hedges grant(Object holder, long wanted, SiteTotals sites, Optional<Latency> remembered) {
    long calls = sites.callsButHedges();
    long due = sites.hedgesDue();
    boolean losing = sites.hedgesLose();
    long share = FREE_HEDGES + calls / CALLS_PER_HEDGE;
    long earlyCap = Math.min(limit, losing ? calls / CALLS_PER_LOSING_HEDGE : share);
    long forLastFew = Math.min(2 * LAST_FEW, calls / CALLS_PER_LAST_HEDGE);
    long lateCap = share + (due <= Math.min(LAST_FEW, forLastFew / 2) ? forLastFew : 0);
    long before = allowedByShare.getOrDefault(holder, 0L);
    boolean late = toldToWaitLonger.remove(holder);
    long room =
        late
            ? lateCap - allowedLate
            : Math.min(earlyCap - (allowedInAll - allowedLate), leftBeforeReserve());
    if (due > RESERVE) {
      room = Math.min(room, leftBeforeReserve());
    }
    long more =
        Math.max(0, Math.min(wanted - before, Math.min(room, limit - moved - allowedInAll)));
    allowedByShare.put(holder, before + more);
    allowedInAll += more;
    allowedLate += late ? more : 0;
    boolean earlyUsedUp = allowedInAll - allowedLate >= earlyCap || leftBeforeReserve() <= 0;
    boolean allUsedUp = allowedInAll + moved >= limit || (earlyUsedUp && allowedLate >= lateCap);

    boolean ample = calls >= LARGE_SITE_CALLS && allowedInAll < (losing ? earlyCap : earlyCap / 4);
    OptionalDouble after =
        stragglerMillis(sites, remembered, ample ? LARGE_SITE_DEVIATIONS : DEVIATIONS);
    if (after.isEmpty() || (allUsedUp && more == 0 && wanted > before)) {
      return new Reports.Hedges(0, before + more);
    }
    long afterMillis = Math.max(EARLIEST_MILLIS, Math.round(after.getAsDouble()));
    if (earlyUsedUp && (more == 0 || late)) {
      toldToWaitLonger.add(holder);
      afterMillis *= losing || !hasFewLeft(sites) ? LATE_FACTOR : 1;
    }
    return new Reports.Hedges(afterMillis, before + more);
  }
}
