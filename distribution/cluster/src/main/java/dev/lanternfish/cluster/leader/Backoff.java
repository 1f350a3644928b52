package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.QuotaLimit.UNLIMITED;

/**
 * Finds the rate that a gateway takes when that is below its quota.
 *
 * <p>Refusals bring the rate down to just under what was accepted. It then climbs, slowly at first
 * and ever faster, until it meets refusals again or the quota. Some gateways refuse a share of
 * requests at any rate. Slowing down for those would never end, so refusals that go on below the
 * rate last accepted are learned as noise.
 */
final class Backoff {
  private static final double BELOW_CEILING = 0.96;
  private static final double LEAST_RATE = 0.05;
  private static final double FIRST_CLIMB = 0.0015;
  private static final double CLIMB_GROWTH = 1.4;
  private static final double FASTEST_CLIMB = 1;

  /** Within this part of the ceiling the rate creeps, so that it overshoots by little. */
  private static final double NEAR_CEILING = 0.025;

  private static final double CAREFUL_CLIMB = 0.008;

  /**
   * At this multiple of the last cut's rate the limit has plainly lifted, and the climb grows
   * faster.
   */
  private static final double FAR_PAST_CUT = 1.3;

  private static final double FREE_CLIMB_GROWTH = 2;

  /**
   * Each try at a known limit costs some refusals, so the next waits for this many requests each.
   */
  private static final double REQUESTS_PER_REFUSAL = 100;

  private static final double LONGEST_REST_SECONDS = 10;

  /** A share of refusals that only {@link HeavyNoise} can show to be noise. */
  private static final double HEAVY_SHARE = 0.3;

  private static final int HEAVY_COUNT = 4;
  private static final double FEW_SHARE = 0.15;

  /** A gateway that refuses this share is shut, which says nothing about its limit. */
  private static final double SHUT_SHARE = 0.9;

  private static final int SHUT_COUNT = 30;

  /** How much of the highest rate sent is remembered from one second to the next. */
  private static final double PEAK_MEMORY = 0.98;

  /** How many cuts must leave the refusals going before those count as noise. */
  private static final int CUTS_BEFORE_NOISE = 2;

  /** With more noise than this, one refusal says nothing about the limit. */
  private static final double QUIET_SHARE = 0.01;

  private final Noise noise = new Noise();
  private final HeavyNoise heavyNoise = new HeavyNoise();
  private boolean hasHeavyNoise;
  private double rate;
  private double ceiling;
  private double rateBeforeCut;
  private double rateAfterCut;
  private double lastGoodRate;
  private double recentPeak;
  private double climb = FIRST_CLIMB;
  private int restSeconds;
  private int uselessCuts;
  private boolean settling;

  Backoff(double rate) {
    this.rate = rate;
    this.rateAfterCut = rate;
  }

  /** The most requests a second, or {@code UNLIMITED}. */
  double rate() {
    return rate;
  }

  boolean isActive() {
    return rate < UNLIMITED;
  }

  /** Whether a refusal most likely means that the gateway's window is full. */
  boolean isNearLimit() {
    return isActive() && noise.share() < QUIET_SHARE;
  }

  /** Whether even a run of refusals is likely to be noise. */
  boolean hasHeavyNoise() {
    return hasHeavyNoise;
  }

  /** Called about once a second, with the traffic since the last call. */
  void review(Traffic traffic, double quotaRate) {
    if (settling) {
      // Part of this traffic was sent before the owners heard of the last cut.
      settling = false;
      return;
    }
    recentPeak = Math.max(traffic.sentPerSecond(), recentPeak * PEAK_MEMORY);
    boolean heavy =
        traffic.refusedShare() >= HEAVY_SHARE
            && (traffic.refused() >= HEAVY_COUNT || rate < HEAVY_COUNT);
    if (isHeavyNoise(traffic, heavy, quotaRate)) {
      raise(quotaRate);
      return;
    }
    if (heavy || !noise.couldExplain(traffic)) {
      // A cut falls short if its second was only partly over the limit, or the owners braked.
      boolean useless = !heavy && rate <= ceiling && rate < (1 - NEAR_CEILING) * rateBeforeCut;
      uselessCuts = useless ? uselessCuts + 1 : 0;
      cut(traffic, heavy, quotaRate);
      boolean slight = traffic.refused() <= Math.max(1, QUIET_SHARE * traffic.sent());
      if (uselessCuts >= (slight ? 1 : CUTS_BEFORE_NOISE)) {
        noise.relearn(traffic);
        climb = Math.max(climb, noise.share() / 2);
      }
      return;
    }
    // Above the ceiling, a few more refusals may be the limit itself, and must not pass for noise.
    boolean usual = noise.isUsual(traffic);
    if (usual || rate <= ceiling || !isActive()) {
      noise.learn(traffic);
    }
    if (isActive()) {
      noise.doubt(traffic);
      uselessCuts = traffic.refused() == 0 ? 0 : uselessCuts;
      lastGoodRate = usual ? Math.min(rate, traffic.sentPerSecond()) : lastGoodRate;
      raise(quotaRate);
    }
  }

  private boolean isHeavyNoise(Traffic traffic, boolean heavy, double quotaRate) {
    boolean shut = traffic.refusedShare() >= SHUT_SHARE && traffic.refused() >= SHUT_COUNT;
    if (hasHeavyNoise) {
      hasHeavyNoise = !shut && noise.couldExplain(traffic);
      if (hasHeavyNoise) {
        noise.learn(traffic);
        noise.doubt(traffic);
        hasHeavyNoise = noise.share() > FEW_SHARE;
      } else {
        noise.relearn(Traffic.NONE);
      }
    } else if (shut) {
      heavyNoise.forget();
    } else if (!(heavy || isActive())) {
      heavyNoise.startFrom(traffic);
    } else if (heavyNoise.review(traffic, heavy, Math.min(rate, quotaRate)).orElse(null)
        instanceof Traffic sample) {
      hasHeavyNoise = true;
      noise.relearn(sample);
      climb = FASTEST_CLIMB;
      ceiling = 0;
      restSeconds = 0;
    }
    return hasHeavyNoise;
  }

  private void cut(Traffic traffic, boolean heavy, double quotaRate) {
    // A few refusals in light traffic say little about the limit, so they at most halve the rate.
    double allowed = Math.min(Math.min(rate, quotaRate), 100 + 16 * recentPeak);
    double least = Math.max(LEAST_RATE, (heavy ? traffic.sentPerSecond() : allowed) / 2);
    boolean shut = traffic.refusedShare() >= SHUT_SHARE;
    least = Math.max(least, heavyNoise.leastRate());
    boolean wasTry = rate > ceiling && lastGoodRate > 0 && !shut;
    // A few refusals may come from a burst in a second that was slow for other reasons.
    boolean few = traffic.refused() < HEAVY_COUNT || traffic.refusedShare() < FEW_SHARE;
    double accepted =
        (few && !heavy ? recentPeak : traffic.sentPerSecond()) - traffic.refusedPerSecond();
    // Where refusals use up the gateway's window too, far less is accepted than it could take.
    ceiling = shut ? 0 : Math.max(accepted, lastGoodRate);
    rateBeforeCut = rate;
    rate = Math.min(allowed, Math.max(least, ceiling * BELOW_CEILING));
    rateAfterCut = rate;
    climb = shut ? FASTEST_CLIMB : FIRST_CLIMB;
    restSeconds =
        wasTry
            ? (int) Math.min(LONGEST_REST_SECONDS, REQUESTS_PER_REFUSAL * traffic.refused() / rate)
            : 0;
    lastGoodRate = 0;
    recentPeak = 0;
    settling = true;
  }

  private void raise(double quotaRate) {
    if (restSeconds > 0) {
      restSeconds--;
      return;
    }
    rate *= 1 + climb;
    boolean nearCeiling = Math.abs(rate - ceiling) < NEAR_CEILING * ceiling;
    climb *= rate > FAR_PAST_CUT * rateAfterCut ? FREE_CLIMB_GROWTH : CLIMB_GROWTH;
    climb = Math.min(climb, nearCeiling ? CAREFUL_CLIMB : FASTEST_CLIMB);
    if (rate >= quotaRate) {
      rate = UNLIMITED;
      lastGoodRate = 0;
    }
  }
}
