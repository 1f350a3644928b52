package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.protocol.PermitUsage;

/** Requests to a gateway over about a second, with how many were refused and how fast they went. */
record Traffic(
    long sent,
    long refused,
    long shutOut,
    double sentPerSecond,
    double tokensPerSecond,
    double answerBytesPerSecond) {
  static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0);

  Traffic plus(Traffic other) {
    return new Traffic(
        sent + other.sent,
        refused + other.refused,
        shutOut + other.shutOut,
        sentPerSecond + other.sentPerSecond,
        tokensPerSecond + other.tokensPerSecond,
        answerBytesPerSecond + other.answerBytesPerSecond);
  }

  double refusedShare() {
    return refusals().share();
  }

  Refusals refusals() {
    return new Refusals(sent, refused);
  }

  /** With those of a model that seemed shut out, as one often does under heavy noise. */
  Refusals allRefusals() {
    return new Refusals(sent, refused + shutOut);
  }

  double refusedPerSecond() {
    return sentPerSecond * refusedShare();
  }

  /** Turns one owner's running totals into traffic, timed by that owner's own clock. */
  static final class Counter {
    private PermitUsage first = PermitUsage.NONE;
    private PermitUsage last = PermitUsage.NONE;
    private long firstAt = NEVER;
    private long lastAt = NEVER;
    private boolean keptWaiting = true;

    void heard(PermitUsage usage, long at) {
      last = usage;
      lastAt = at;
      keptWaiting &= usage.waitingTokens() > 0;
      if (firstAt == NEVER) {
        take();
      }
    }

    /** Whether each report since the last {@link #take} told of a request that was turned down. */
    boolean keptWaiting() {
      return keptWaiting;
    }

    /** The traffic since the last call. */
    Traffic take() {
      long sent = last.requests() - first.requests();
      double seconds = (lastAt - firstAt) / (double) SECOND;
      Traffic traffic =
          lastAt == firstAt
              ? NONE
              : new Traffic(
                  sent,
                  last.refused() - first.refused(),
                  last.shutOut() - first.shutOut(),
                  sent / seconds,
                  Math.max(0, last.spent().tokens() - first.spent().tokens()) / seconds,
                  (last.answerBytes() - first.answerBytes()) / seconds);
      first = last;
      firstAt = lastAt;
      keptWaiting = true;
      return traffic;
    }
  }
}
