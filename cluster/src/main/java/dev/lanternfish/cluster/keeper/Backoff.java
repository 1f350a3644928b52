package dev.lanternfish.cluster.keeper;

import static dev.lanternfish.cluster.protocol.Limit.UNLIMITED;

/**
 * Finds the rate that a gateway takes when that is below its quota.
 *
 * <p>Refusals bring the rate down to just under what was accepted. It then climbs, slowly at first
 * and ever faster, until it meets refusals again or the quota. Some gateways refuse a share of
 * requests at any rate. Slowing down for those would never end, so refusals that go on below the
 * rate last accepted are learned as noise.
 */
final class Backoff {
  private static final double BELOW_ACCEPTED = 0.96;
  private static final double FIRST_CLIMB = 0.0015;
  private static final double CLIMB_GROWTH = 1.4;
  private static final double LEAST_RATE = 0.05;

  /** A share of refusals that is never noise, given enough of them to tell. */
  private static final double HEAVY_SHARE = 0.3;

  private static final int HEAVY_COUNT = 4;
  private static final double NEGLIGIBLE_SHARE = 0.001;
  private static final double NOISE_MEMORY = 0.8;

  private double rate;
  private double lastAccepted;
  private double climb = FIRST_CLIMB;
  private double quietSent;
  private double quietRefused;
  private boolean settling;

  Backoff(double rate) {
    this.rate = rate;
  }

  /** The most requests a second, or {@code UNLIMITED}. */
  double rate() {
    return rate;
  }

  /** Called about once a second, with the traffic since the last call. */
  void review(Traffic traffic, double quotaRate) {
    if (settling) {
      // Part of this traffic was sent before the owners heard of the last cut.
      settling = false;
      return;
    }
    boolean heavy = traffic.refusedShare() >= HEAVY_SHARE && traffic.refused() >= HEAVY_COUNT;
    boolean trouble = heavy || exceedsNoise(traffic);
    if (!trouble || (!heavy && rate <= lastAccepted)) {
      quietSent = quietSent * NOISE_MEMORY + traffic.sent();
      quietRefused = quietRefused * NOISE_MEMORY + traffic.refused();
    }
    if (trouble) {
      cut(traffic, heavy, quotaRate);
    } else if (rate < UNLIMITED) {
      rate *= 1 + climb;
      climb = Math.min(1, climb * CLIMB_GROWTH);
      rate = rate >= quotaRate ? UNLIMITED : rate;
    }
  }

  private boolean exceedsNoise(Traffic traffic) {
    double expected = quietSent == 0 ? 0 : traffic.sent() * quietRefused / quietSent;
    return traffic.refused()
        > 1.2 * expected + 3 * Math.sqrt(expected) + NEGLIGIBLE_SHARE * traffic.sent();
  }

  private void cut(Traffic traffic, boolean heavy, double quotaRate) {
    // A few refusals in light traffic say little about the limit, so they at most halve the rate.
    double allowed = Math.min(Math.min(rate, quotaRate), 100 + 16 * traffic.sentPerSecond());
    double least = Math.max(LEAST_RATE, (heavy ? traffic.sentPerSecond() : allowed) / 2);
    lastAccepted = traffic.acceptedPerSecond();
    rate = Math.min(allowed, Math.max(least, lastAccepted * BELOW_ACCEPTED));
    climb = FIRST_CLIMB;
    settling = true;
  }
}
