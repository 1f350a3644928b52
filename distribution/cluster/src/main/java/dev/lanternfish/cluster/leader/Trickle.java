package dev.lanternfish.cluster.leader;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Sets the rate for a gateway that takes under one request a second, which no single second can
 * show. It starts only after two minutes of as few answers, so a wrong guess costs little.
 */
final class Trickle {
  private static final int MINUTE = 60;
  private static final int LEAST_ACCEPTED = 2;
  private static final int MOST_ACCEPTED = 50;
  private static final double HEAVY_SHARE = 0.3;

  /** Where the refusals seem to be noise, only this share is worth a trial. */
  private static final double SHARE_BEYOND_NOISE = 0.97;

  /** A gateway that counts by the minute takes a lower rate for a while. */
  private static final double LIFTED_AT_RATE = 8;

  private static final double BELOW_ACCEPTED = 0.95;

  private static final int LEAST_REQUESTS_AT_REST = 10;

  /** After the rest, each second raises the rate by more than the last. */
  private static final double FIRST_CLIMB = 0.001;

  private static final double CLIMB_GROWTH = 1.1;

  /** The last two minutes, newest first. */
  private final Deque<Refusals> seconds = new ArrayDeque<>();

  private boolean isActive;
  private double rate;
  private double restingRate;
  private double climb;
  private long secondsSinceCut;
  private long secondsBetweenTrials;

  double rate() {
    return rate;
  }

  /** Takes a second's requests, and says whether the rate is this one's to set. */
  boolean review(Refusals second, boolean mayBeNoise) {
    // Answers from before the limit came must not count toward it.
    if (!isActive && seconds.isEmpty() && second.share() < 1) {
      return false;
    }
    seconds.addFirst(second);
    if (seconds.size() > 2 * MINUTE) {
      seconds.removeLast();
    }
    secondsSinceCut++;
    if (isActive) {
      follow(second);
    } else if (minute(0).accepted() > MOST_ACCEPTED) {
      seconds.clear();
    } else if (second.refused() > 0 && isWorthATrial(mayBeNoise)) {
      restAt(Math.max(minute(0).accepted(), minute(1).accepted()) / (double) MINUTE);
      setActive(true);
    }
    return isActive;
  }

  private boolean isWorthATrial(boolean mayBeNoise) {
    return seconds.size() == 2 * MINUTE
        && secondsSinceCut >= secondsBetweenTrials
        && trickles(minute(0), mayBeNoise)
        && trickles(minute(1), false);
  }

  private void follow(Refusals second) {
    // Until then, a gateway that counts by the minute still refuses for earlier requests.
    if (secondsSinceCut <= MINUTE) {
      return;
    }
    Refusals lately = minute(0);
    if (second.refused() > 0) {
      restAt(Math.clamp(lately.accepted() / (double) MINUTE, restingRate, rate));
    } else if (secondsSinceCut * restingRate >= LEAST_REQUESTS_AT_REST) {
      rate *= 1 + climb;
      climb *= CLIMB_GROWTH;
    }
    boolean useless =
        lately.share() >= HEAVY_SHARE && minute(1).share() >= HEAVY_SHARE && second.refused() > 0;
    if (rate >= LIFTED_AT_RATE || lately.accepted() > MINUTE || lately.sent() == 0 || useless) {
      secondsBetweenTrials = useless ? 2 * Math.max(2 * MINUTE, secondsBetweenTrials) : 0;
      setActive(false);
    }
  }

  private void setActive(boolean active) {
    isActive = active;
    seconds.clear();
  }

  private void restAt(double accepted) {
    restingRate = BELOW_ACCEPTED * accepted;
    rate = restingRate;
    climb = FIRST_CLIMB;
    secondsSinceCut = 0;
  }

  private static boolean trickles(Refusals minute, boolean mayBeNoise) {
    return minute.share() >= (mayBeNoise ? SHARE_BEYOND_NOISE : HEAVY_SHARE)
        && minute.accepted() >= LEAST_ACCEPTED
        && minute.accepted() <= MOST_ACCEPTED;
  }

  private Refusals minute(long ago) {
    return seconds.stream().skip(ago * MINUTE).limit(MINUTE).reduce(Refusals.NONE, Refusals::plus);
  }
}
