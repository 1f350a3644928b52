package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.QuotaLimit.UNLIMITED;

import org.jspecify.annotations.Nullable;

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

  /** Half of one request a second. A refusal may come in a second in which nothing was sent. */
  private static final double LEAST_RATE = 0.5;

  private static final double FIRST_CLIMB = 0.0015;
  private static final double CLIMB_GROWTH = 1.4;
  private static final double FASTEST_CLIMB = 1;

  /** Within this part of the ceiling the rate creeps, so that it overshoots by little. */
  private static final double NEAR_CEILING = 0.025;

  private static final double CAREFUL_CLIMB = 0.008;

  /** Below this rate those steps grow no smaller, since they are already far under one request. */
  private static final double HASTE_BELOW_RATE = 6;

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

  /** Below this rate the rest is longer, or a try would cost a large share of the requests. */
  private static final double LOW_RATE = 3;

  /** A share of refusals that only {@link HeavyNoise} can show to be noise. */
  private static final double HEAVY_SHARE = 0.3;

  private static final int HEAVY_COUNT = 4;
  private static final double FEW_SHARE = 0.15;

  /** A gateway that refuses this share is shut, which says nothing about its limit. */
  private static final double SHUT_SHARE = 0.9;

  /** Just above a low ceiling, a second may well have nothing but a refusal or two. */
  private static final int SHUT_COUNT = 4;

  /** A spell is over after so many requests with no refusal, or seconds without a request. */
  private static final int CALM_REQUESTS = 20;

  private static final int IDLE_SECONDS = 30;

  /** How much of the highest rate sent is remembered from one second to the next. */
  private static final double PEAK_MEMORY = 0.98;

  /** How many cuts must leave the refusals going before those count as noise. */
  private static final int CUTS_BEFORE_NOISE = 2;

  /** With more noise than this, one refusal says nothing about the limit. */
  private static final double QUIET_SHARE = 0.01;

  /** A second with fewer cannot tell light noise from a limit by itself. */
  private static final int FEW_REQUESTS = 20;

  private final Noise noise = new Noise();
  private final Trickle trickle = new Trickle();
  private @Nullable RefusalSpell spell;
  private @Nullable HeavyNoise heavyNoise;
  private long acceptedInARow;
  private long refusedInARow;
  private long idleSeconds;

  /** Since the last second with requests and no heavy share of refusals. */
  private long refusedLately;

  private int noiseTrials;
  private double rate;
  private double ceiling;
  private double rateBeforeCut;
  private double rateAfterCut;
  private double lastGoodRate;
  private double recentPeak;
  private double climb = FIRST_CLIMB;
  private long secondsSinceCut;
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
    return isActive() && heavyNoise == null && noise.share() < QUIET_SHARE;
  }

  /** Whether even a run of refusals is likely to be noise. */
  boolean hasHeavyNoise() {
    return heavyNoise != null;
  }

  /** Called about once a second, with the traffic since the last call. */
  void review(Traffic traffic, double quotaRate) {
    countRuns(traffic.allRefusals());
    secondsSinceCut++;
    if (followsTrickle(traffic) || followsHeavyNoise(traffic, quotaRate)) {
      return;
    }
    if (settling) {
      // Part of this traffic was sent before the owners heard of the last cut.
      settling = false;
      return;
    }
    recentPeak = Math.max(traffic.sentPerSecond(), recentPeak * PEAK_MEMORY);
    if (traffic.sent() < FEW_REQUESTS) {
      reviewLightNoise(traffic);
    }
    boolean heavy = isHeavy(traffic);
    if (heavy || !noise.couldExplain(traffic)) {
      spell = spell == null ? new RefusalSpell(noiseTrials) : spell;
      // A cut falls short if its second was only partly over the limit, or the owners braked.
      boolean useless = !heavy && rate <= ceiling && rate < (1 - NEAR_CEILING) * rateBeforeCut;
      uselessCuts = useless ? uselessCuts + 1 : 0;
      cut(traffic, heavy, quotaRate);
      boolean slight = traffic.refused() <= Math.max(1, QUIET_SHARE * traffic.sent());
      if (uselessCuts >= (slight ? 1 : CUTS_BEFORE_NOISE)) {
        noise.relearn(traffic.refusals());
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

  private void reviewLightNoise(Traffic traffic) {
    noise.doubtIfExceeded(traffic);
    if (spell != null && rate < ceiling) {
      spell
          .lightNoise(traffic)
          .filter(seen -> noise.share() < seen.share() / 2)
          .ifPresent(noise::relearn);
    }
  }

  /** The owners' braking, or a low rate, may leave too few requests for many refusals a second. */
  private boolean isHeavy(Traffic traffic) {
    boolean lightNoise = noise.share() > QUIET_SHARE && noise.share() < HEAVY_SHARE;
    boolean tooMany =
        lightNoise
            ? refusedLately >= 2 * HEAVY_COUNT
            : refusedLately >= HEAVY_COUNT || rate < HEAVY_COUNT;
    return traffic.refusedShare() >= HEAVY_SHARE && (traffic.refused() >= HEAVY_COUNT || tooMany);
  }

  private void countRuns(Refusals second) {
    acceptedInARow = second.refused() > 0 ? 0 : acceptedInARow + second.sent();
    refusedInARow = second.accepted() > 0 ? 0 : refusedInARow + second.refused();
    refusedLately =
        second.sent() > 0 && second.share() < HEAVY_SHARE ? 0 : refusedLately + second.refused();
    idleSeconds = second.sent() > 0 ? 0 : idleSeconds + 1;
  }

  /** Says whether {@link Trickle} has set the rate. */
  private boolean followsTrickle(Traffic traffic) {
    if (!trickle.review(traffic.allRefusals(), heavyNoise != null)) {
      return false;
    }
    forgetLimit();
    heavyNoise = null;
    rate = trickle.rate();
    return true;
  }

  /** Says whether {@link HeavyNoise} has set the rate. */
  private boolean followsHeavyNoise(Traffic traffic, double quotaRate) {
    boolean calm = acceptedInARow >= CALM_REQUESTS || idleSeconds >= IDLE_SECONDS;
    double allowed = Math.min(rate, quotaRate);
    HeavyNoise guide = heavyNoise;
    if (guide != null) {
      heavyNoise = !calm && guide.review(traffic.allRefusals(), quotaRate) ? guide : null;
      noiseTrials = guide.isProved() ? 0 : noiseTrials;
    } else if (spell != null && spell.suggestsNoise(traffic, allowed)) {
      guide = new HeavyNoise(spell.atSafeRates(), allowed, quotaRate);
      noiseTrials++;
      heavyNoise = guide;
      forgetLimit();
    } else {
      spell = calm ? null : spell;
      noiseTrials = calm ? 0 : noiseTrials;
      return false;
    }
    rate = guide.rate() < quotaRate ? guide.rate() : UNLIMITED;
    return true;
  }

  private void forgetLimit() {
    spell = null;
    noise.relearn(Refusals.NONE);
    climb = FASTEST_CLIMB;
    ceiling = 0;
    lastGoodRate = 0;
    restSeconds = 0;
    uselessCuts = 0;
    settling = false;
  }

  private void cut(Traffic traffic, boolean heavy, double quotaRate) {
    // A few refusals in light traffic say little about the limit, so they at most halve the rate.
    double allowed = Math.min(Math.min(rate, quotaRate), 100 + 16 * recentPeak);
    double least = Math.max(LEAST_RATE, (heavy ? traffic.sentPerSecond() : allowed) / 2);
    boolean shut =
        traffic.refusedShare() >= SHUT_SHARE
            && Math.max(refusedInARow, traffic.refused()) >= SHUT_COUNT;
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
    climb = shut ? FASTEST_CLIMB : FIRST_CLIMB * haste();
    // A ceiling that has held only briefly may be a moment's noise, and earns no longer a rest.
    double longestRest =
        Math.min(secondsSinceCut, LONGEST_REST_SECONDS * Math.clamp(LOW_RATE / rate, 1, LOW_RATE));
    secondsSinceCut = 0;
    restSeconds =
        wasTry ? (int) Math.min(longestRest, REQUESTS_PER_REFUSAL * traffic.refused() / rate) : 0;
    lastGoodRate = 0;
    recentPeak = 0;
    settling = true;
  }

  private double haste() {
    return Math.max(1, HASTE_BELOW_RATE / rate);
  }

  private void raise(double quotaRate) {
    if (restSeconds > 0) {
      restSeconds--;
      return;
    }
    rate *= 1 + climb;
    boolean nearCeiling = Math.abs(rate - ceiling) < NEAR_CEILING * ceiling;
    climb *= rate > FAR_PAST_CUT * rateAfterCut ? FREE_CLIMB_GROWTH : CLIMB_GROWTH;
    climb = Math.min(climb, nearCeiling ? CAREFUL_CLIMB * haste() : FASTEST_CLIMB);
    if (rate >= quotaRate) {
      rate = UNLIMITED;
      lastGoodRate = 0;
    }
  }
}
