package dev.lanternfish.calls.spending;

import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sums of all owners' latest reports on one call site. They follow each report, so that
 * answering one takes no longer for more owners.
 */
final class SiteTotals {
  private final SortedMap<Integer, Long> latencies = new TreeMap<>();
  private long timed;
  private long usualMillis;
  private long callsButHedges;
  private long hedgesWon;
  private long hedgesLost;
  private long hedgesDue;
  private long answers;
  private long replies;
  private int troubled;

  void replace(Reports.@Nullable Site before, Reports.Site after) {
    add(after, 1);
    if (before != null) {
      add(before, -1);
    }
    usualMillis = Math.max(usualMillis, after.times().usualMillis());
  }

  private void add(Reports.Site site, int sign) {
    site.times()
        .counts()
        .forEach(
            (step, count) -> {
              latencies.merge(step, sign * count, Long::sum);
              timed += sign * count;
            });
    callsButHedges += sign * (site.stats().calls() - site.stats().hedges());
    hedgesWon += sign * site.races().won();
    hedgesLost += sign * site.races().lost();
    hedgesDue += sign * (site.races().wanted() - site.stats().hedges());
    Health health = site.health();
    answers += sign * health.answers();
    replies += sign * health.replies();
    troubled += health.trouble() != null || health.failedInARow() > 0 ? sign : 0;
  }

  /** Counts of answers, by {@link Latency#stepOf}. */
  SortedMap<Integer, Long> latencies() {
    return Collections.unmodifiableSortedMap(latencies);
  }

  long timed() {
    return timed;
  }

  /** The longest that an owner remembers from other statements, or 0. */
  long usualMillis() {
    return usualMillis;
  }

  long callsButHedges() {
    return callsButHedges;
  }

  long replies() {
    return replies;
  }

  boolean hedgesLose() {
    return Reports.Races.areLosing(hedgesWon, hedgesLost);
  }

  long hedgesDue() {
    return hedgesDue;
  }

  /** All owners as one, or null if any has a trouble or a run of failed rows. */
  @Nullable Health healthIfSound() {
    return troubled > 0
        ? null
        : new Health(
            answers,
            replies,
            0,
            0,
            "",
            Health.Check.NONE,
            Health.Standing.SOUND,
            Bottleneck.NO_CALLS,
            null,
            Set.of());
  }
}
