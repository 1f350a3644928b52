package dev.lanternfish.calls.send;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds a model that has a limit of its own, below its gateway's. That model is then paced here,
 * and its refusals do not slow the others.
 */
final class ModelLimits {
  private static final long SECOND = SECONDS.toNanos(1);

  /** How rarely a limit on the whole gateway would refuse only one model so often. */
  private static final double BY_CHANCE = 1e-3;

  private static final long OTHERS_GONE_AFTER = 10 * SECOND;
  private static final double TOO_MANY_REFUSED = 0.3;
  private static final double FEW_REFUSED = 0.1;
  private static final double CLIMB = 1.1;
  private static final double LEAST_RATE = 0.5;

  /** A source that is held back is offered again only at the next tick. */
  private static final long CATCH_UP = SECOND / 20;

  private static final class Track {
    // Since another model was last refused.
    long replies;
    long refusals;
    long othersAnswers;
    long otherAnsweredAt;
    boolean limited;

    double rate = Double.POSITIVE_INFINITY;
    long nextAt;
    long secondBegan;
    long sentInSecond;
    long refusedInSecond;

    void reset() {
      replies = 0;
      refusals = 0;
      othersAnswers = 0;
      limited = false;
      rate = Double.POSITIVE_INFINITY;
    }

    void review(long now) {
      double seconds = (double) (now - secondBegan) / SECOND;
      if (limited && refusedInSecond > TOO_MANY_REFUSED * sentInSecond) {
        rate = Math.max(LEAST_RATE, (sentInSecond - refusedInSecond) / seconds);
      } else if (refusedInSecond <= FEW_REFUSED * sentInSecond) {
        rate *= CLIMB;
      }
      secondBegan = now;
      sentInSecond = 0;
      refusedInSecond = 0;
      if (limited && now - otherAnsweredAt > OTHERS_GONE_AFTER) {
        reset();
      }
    }
  }

  private final Map<String, Track> tracks = new HashMap<>();

  boolean isLimited(String model) {
    return trackOf(model).limited;
  }

  boolean admits(String model, long now) {
    Track track = trackOf(model);
    return !track.limited || now >= track.nextAt;
  }

  void sent(String model, long now) {
    Track track = trackOf(model);
    if (now - track.secondBegan >= SECOND) {
      track.review(now);
    }
    track.sentInSecond++;
    track.nextAt = Math.max(track.nextAt, now - CATCH_UP) + (long) (SECOND / track.rate);
  }

  void answered(String model, long now) {
    Track own = trackOf(model);
    own.replies++;
    for (Track other : tracks.values()) {
      if (other != own) {
        other.othersAnswers++;
        other.otherAnsweredAt = now;
      }
    }
  }

  /** Says whether the refusal is for the model's own limit. */
  boolean refused(String model) {
    Track own = trackOf(model);
    tracks.values().stream().filter(other -> other != own).forEach(Track::reset);
    own.replies++;
    own.refusals++;
    own.refusedInSecond++;
    double share = (double) own.replies / (own.replies + own.othersAnswers);
    own.limited |= Math.pow(share, (double) own.refusals) < BY_CHANCE;
    return own.limited;
  }

  private Track trackOf(String model) {
    return tracks.computeIfAbsent(model, _ -> new Track());
  }
}
