package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.Resource;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's stalls, and whether they make it slow. Its lag is a cumulative sum (CUSUM): stalls
 * beyond what is tolerated add to it, and time without them takes from it.
 */
final class StallRecord {
  /** A new JVM stalls while it loads and compiles its code. */
  private static final long WARM_UP = 20 * SECOND;

  /** One that takes another's shards over stalls while it loads their answers. */
  private static final long LOADING = 15 * SECOND;

  /** For so long, its stalls may come from what it has taken over. */
  private static final long HEIR_FOR = 600 * SECOND;

  // A worker may stall for this share of the time, and so many times its peers' share on top.
  private static final double TOLERATED_SHARE = 0.2;
  private static final double TIMES_PEERS = 3;

  /** But however much they stall, it must run for this part of the time that they do. */
  private static final double LEAST_OF_PEERS_RUNNING = 0.5;

  private static final double SLOW_AT_LAG = 2.5 * SECOND;

  /** Where all workers stall, some have runs of bad luck, so it takes this much more lag. */
  private static final double LAG_PER_PEERS_SHARE = 8.0 * SECOND;

  /** One pause, however long, is over by the time that it is reported. */
  private static final double MOST_LAG_AT_ONCE = 1.5 * SECOND;

  // However much its peers stall, it is slow if it runs for under this part of their time in so
  // many
  // measurements in a row.
  private static final double STARVED_BELOW = 0.25;
  private static final int SLOW_AT_STARVED = 5;

  /** This much lag starts a slow worker's probation again. */
  private static final double RELAPSE_AT_LAG = 0.5 * SECOND;

  /** A worker may seem well only because it is idle, so each probation is longer than the last. */
  private static final long FIRST_PROBATION = 60 * SECOND;

  private static final int PROBATION_GROWTH = 4;
  private static final long LONGEST_PROBATION = 960 * SECOND;
  private static final double MEMORY = 10.0 * SECOND;

  private long judgedFrom;
  private long inheritedAt = NEVER;
  private long ownedAt = NEVER;

  /** The share of the time that it has stalled, as moving averages. */
  private final Map<Resource, Double> usualShares = new EnumMap<>(Resource.class);

  private @Nullable Heartbeat latest;
  private @Nullable Heartbeat measured;
  private long heardAt;

  // Between the last two heartbeats that were measured, by the worker's clock.
  private long elapsed;
  private long stalled;

  private double lag;
  private int starvedInARow;
  private @Nullable Resource slowedBy;
  private long laggedAt;
  private long probation = FIRST_PROBATION;
  private long restoredAt = NEVER;

  /**
   * @param since when it became a member
   * @param slowedBy an earlier leader's verdict
   */
  StallRecord(long since, @Nullable Resource slowedBy, long now) {
    this.judgedFrom = since + WARM_UP;
    this.slowedBy = slowedBy;
    this.heardAt = now;
    this.laggedAt = now;
  }

  void heard(Heartbeat beat, long now) {
    heardAt = now;
    if (latest == null || beat.askedAt() > latest.askedAt()) {
      latest = beat;
    }
  }

  /** Whether it has been away for too long to be just paused. */
  boolean isObsolete(long now) {
    return now - heardAt > LONGEST_PROBATION;
  }

  /**
   * It has become an owner in another's place. One just back from probation gets no time to load.
   */
  void inherited(long now) {
    if (now - ownedAt < LOADING) {
      // It was only away for a moment, and has its own shards again.
      return;
    }
    inheritedAt = now;
    if (now - restoredAt > LOADING) {
      judgedFrom = Math.max(judgedFrom, now + LOADING);
    }
  }

  void owns(long now) {
    ownedAt = now;
  }

  boolean isHeir(long now) {
    return now - inheritedAt < HEIR_FOR;
  }

  /** Takes in the heartbeats since the last call. */
  void measure() {
    stalled = 0;
    elapsed = 0;
    if (latest != null && measured != null && latest.askedAt() > measured.askedAt()) {
      elapsed = latest.askedAt() - measured.askedAt();
      double kept = Math.exp(-elapsed / MEMORY);
      for (Resource resource : Resource.values()) {
        long more =
            latest.stalls().getOrDefault(resource, 0L)
                - measured.stalls().getOrDefault(resource, 0L);
        stalled += more;
        usualShares.put(
            resource, kept * usualShares.getOrDefault(resource, 0.0) + (1 - kept) * more / elapsed);
      }
    }
    measured = latest;
  }

  /** The share of the time that it stalls, now or usually. A silent worker is in a stall. */
  double share() {
    double usual = usualShares.values().stream().mapToDouble(Double::doubleValue).sum();
    return elapsed == 0 ? 1 : Math.max(usual, (double) stalled / elapsed);
  }

  /** Compares the last measurement with its peers' share, and says whether it should be slow. */
  boolean lags(double peersShare, long now) {
    if (elapsed == 0 || now < judgedFrom) {
      return slowedBy != null;
    }
    double tolerated =
        elapsed
            * Math.min(
                TOLERATED_SHARE + TIMES_PEERS * peersShare,
                1 - LEAST_OF_PEERS_RUNNING * (1 - peersShare));
    double limit =
        slowedBy == null ? SLOW_AT_LAG + LAG_PER_PEERS_SHARE * peersShare : RELAPSE_AT_LAG;
    lag = Math.clamp(lag + Math.min(stalled - tolerated, MOST_LAG_AT_ONCE), 0, limit);
    boolean starved = elapsed - stalled < STARVED_BELOW * (1 - peersShare) * elapsed;
    starvedInARow = starved ? starvedInARow + 1 : 0;
    lag = starvedInARow >= SLOW_AT_STARVED ? limit : lag;
    laggedAt = lag >= limit ? now : laggedAt;
    return slowedBy == null ? lag >= limit : now - laggedAt < probation;
  }

  /** Null unless it is slow. */
  @Nullable Resource slowedBy() {
    return slowedBy;
  }

  void markSlow(long now) {
    slowedBy = Collections.max(usualShares.entrySet(), Map.Entry.comparingByValue()).getKey();
    probation =
        now - restoredAt > LONGEST_PROBATION
            ? FIRST_PROBATION
            : Math.min(LONGEST_PROBATION, PROBATION_GROWTH * probation);
  }

  void restore(long now) {
    slowedBy = null;
    restoredAt = now;
  }
}
