package dev.lanternfish.cluster.leader;

import java.util.Optional;

/**
 * Notices when deep cuts of the rate leave a large share of refusals as it was. At a real limit, a
 * quarter of the rate lowers any share under 90% by over 30 points.
 */
final class HeavyNoise {
  private static final double DEEP_CUT = 0.25;
  private static final double SAME_SHARE = 0.15;
  private static final double LEAST_SHARE = 0.25;

  /** Beyond this, the noise would also explain a gateway that refuses everything. */
  private static final double MOST_SHARE = 0.8;

  /** The owners brake at the first refusals, so the rate that met those is remembered a while. */
  private static final double PEAK_MEMORY = 0.95;

  private static final long ENOUGH_REQUESTS = 40;
  private static final long MOST_REQUESTS = 400;
  private static final int MOST_REVIEWS = 300;

  private Traffic before = Traffic.NONE;
  private Traffic after = Traffic.NONE;
  private double highestRate;
  private int reviews;

  /**
   * Takes a second's traffic, and returns that since the deep cut once it proves to be noise.
   *
   * @param heavy whether its refusals would be taken for a limit
   * @param rate what it was allowed
   */
  Optional<Traffic> review(Traffic traffic, boolean heavy, double rate) {
    if (reviews == 0 && !heavy) {
      startFrom(traffic);
      return Optional.empty();
    }
    if (before.sent() < ENOUGH_REQUESTS) {
      before = before.plus(traffic);
      highestRate = Math.max(highestRate, traffic.sentPerSecond());
    } else if (rate <= DEEP_CUT * highestRate) {
      after = after.plus(traffic);
    }
    if (isUndecided() && ++reviews < MOST_REVIEWS) {
      return Optional.empty();
    }
    Optional<Traffic> noise = Optional.of(after).filter(_ -> isUnchanged());
    forget();
    return noise;
  }

  /** The rate below which a trial that is under way would starve. */
  double leastRate() {
    return DEEP_CUT / 2 * highestRate;
  }

  /** A small sample's share is often off by ten points, so one that is still high is enlarged. */
  private boolean isUndecided() {
    return after.sent() < ENOUGH_REQUESTS
        || (after.sent() < MOST_REQUESTS && after.refusedShare() > LEAST_SHARE && !isUnchanged());
  }

  private boolean isUnchanged() {
    double share = after.refusedShare();
    return after.sent() >= ENOUGH_REQUESTS
        && share > Math.max(LEAST_SHARE, before.refusedShare() - SAME_SHARE)
        && share < MOST_SHARE;
  }

  /** Takes a second with no limit in sight. */
  void startFrom(Traffic traffic) {
    double peak = Math.max(traffic.sentPerSecond(), PEAK_MEMORY * highestRate);
    forget();
    highestRate = peak;
  }

  void forget() {
    before = Traffic.NONE;
    after = Traffic.NONE;
    highestRate = 0;
    reviews = 0;
  }
}
