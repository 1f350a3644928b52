package dev.lanternfish.cluster.leader;

/**
 * Sets the rate while a gateway seems to refuse a large share of requests at any rate.
 *
 * <p>It samples the refusals at a low rate, and then raises the rate for as long as they get no
 * likelier. At a real limit, four times the rate makes their odds over four times as high. A limit
 * can also take the place of noise unseen, so now and then the rate dips for a new sample.
 */
final class HeavyNoise {
  private static final int DIP = 4;
  private static final double LEAST_RATE = 1;

  // A sample at the low rate needs both.
  private static final int ENOUGH_ACCEPTED = 20;
  private static final int ENOUGH_SENT = 60;

  /** The first sample starts at a crawl, so its rate grows until it has so many requests. */
  private static final int LARGE_SAMPLE = 500;

  private static final double SAMPLE_GROWTH = 1.5;

  /** {@link Noise} deals with a smaller share. */
  private static final double LEAST_SHARE = 0.15;

  /** The gateway is shut once it has refused so many in a row of those that it should accept. */
  private static final int MISSED_ANSWERS = 12;

  private static final int LEAST_SECONDS_BETWEEN_DIPS = 40;
  private static final int SECONDS_PER_SECOND_OF_DIP = 20;

  private final Refusals atFirstRate;
  private final double firstRate;
  private double rate;
  private Refusals baseline = Refusals.NONE;
  private Refusals sample = Refusals.NONE;
  private int sampleSeconds;
  private long refusedInARow;
  private int secondsUntilDip;
  private boolean isLow = true;
  private boolean settling;
  private boolean proved;
  private boolean metLimit;

  HeavyNoise(Refusals seen, double rate, double quotaRate) {
    this.atFirstRate = seen;
    this.firstRate = rate;
    this.rate = Math.min(Math.max(LEAST_RATE, rate), quotaRate / DIP);
  }

  /** The most requests a second. After the last review, the rate to go on from. */
  double rate() {
    return rate;
  }

  /** Whether a higher rate has left the refusals no likelier. */
  boolean isProved() {
    return proved;
  }

  /** Takes a second's requests, and says whether their refusals may still be heavy noise. */
  boolean review(Refusals second, double quotaRate) {
    refusedInARow = second.accepted() > 0 ? 0 : refusedInARow + second.refused();
    if (isShut()) {
      rate = firstRate;
      return false;
    }
    if (settling) {
      settling = false;
      return true;
    }
    sample = sample.plus(second);
    sampleSeconds++;
    if (sample.sent() >= ENOUGH_SENT && sample.share() < LEAST_SHARE) {
      return false;
    }
    if (showsLimitAlone()) {
      rate = firstRate;
      return false;
    }
    secondsUntilDip--;
    if (isLow) {
      reviewLowRate(quotaRate);
    } else if (sample.sent() >= DIP * baseline.sent()) {
      reviewHighRate(quotaRate);
    }
    return true;
  }

  /** Whether a limit binds at so low a rate that no dip would get under it. */
  private boolean showsLimitAlone() {
    return baseline.sent() == 0
        ? sample.isWorseThan(atFirstRate)
        : !isLow && rate <= DIP * LEAST_RATE && sample.isWorseThan(baseline);
  }

  private boolean isShut() {
    return baseline.sent() == 0
        ? refusedInARow >= LARGE_SAMPLE
        : refusedInARow * (1 - baseline.share()) >= MISSED_ANSWERS;
  }

  private void reviewLowRate(double quotaRate) {
    if (sample.accepted() >= ENOUGH_ACCEPTED && sample.sent() >= ENOUGH_SENT) {
      baseline = sample;
      secondsUntilDip =
          Math.max(LEAST_SECONDS_BETWEEN_DIPS, SECONDS_PER_SECOND_OF_DIP * sampleSeconds);
      isLow = false;
      sampleAt(Math.min(quotaRate, DIP * rate));
    } else if (baseline.sent() == 0 && sample.sent() < LARGE_SAMPLE) {
      rate = Math.min(quotaRate / DIP, SAMPLE_GROWTH * rate);
    }
  }

  private void reviewHighRate(double quotaRate) {
    double sentRate = Math.min(rate, sample.sent() / (double) sampleSeconds);
    if (sample.isWorseThan(baseline)) {
      // The rate that would get as many through, were only the noise refused.
      double useful = sentRate * (1 - sample.share()) / (1 - baseline.share());
      metLimit = true;
      dipFrom(Math.max(useful, sentRate / DIP), quotaRate);
    } else if (secondsUntilDip <= 0) {
      metLimit = false;
      dipFrom(sentRate, quotaRate);
    } else {
      proved = true;
      sampleAt(Math.min(quotaRate, metLimit ? rate : 2 * rate));
    }
  }

  private void dipFrom(double high, double quotaRate) {
    isLow = true;
    settling = true;
    sampleAt(Math.min(quotaRate / DIP, Math.max(LEAST_RATE, high / DIP)));
  }

  private void sampleAt(double next) {
    rate = next;
    sample = Refusals.NONE;
    sampleSeconds = 0;
  }
}
