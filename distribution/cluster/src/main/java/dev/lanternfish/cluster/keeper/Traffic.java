package dev.lanternfish.cluster.keeper;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.protocol.Usage;

/** Requests to a gateway over about a second, with how many were refused and how fast they went. */
record Traffic(long sent, long refused, double sentPerSecond) {
  static final Traffic NONE = new Traffic(0, 0, 0);

  Traffic plus(Traffic other) {
    return new Traffic(
        sent + other.sent, refused + other.refused, sentPerSecond + other.sentPerSecond);
  }

  double refusedShare() {
    return refused == 0 ? 0 : refused / (double) Math.max(sent, refused);
  }

  double refusedPerSecond() {
    return sentPerSecond * refusedShare();
  }

  /** Turns one owner's running totals into traffic, timed by that owner's own clock. */
  static final class Counter {
    private Usage first = Usage.NONE;
    private Usage last = Usage.NONE;
    private long firstAt = NEVER;
    private long lastAt = NEVER;

    void heard(Usage usage, long at) {
      last = usage;
      lastAt = at;
      if (firstAt == NEVER) {
        take();
      }
    }

    /** The traffic since the last call. */
    Traffic take() {
      long sent = last.requests() - first.requests();
      Traffic traffic =
          lastAt == firstAt
              ? NONE
              : new Traffic(
                  sent,
                  last.refused() - first.refused(),
                  sent * (double) SECOND / (lastAt - firstAt));
      first = last;
      firstAt = lastAt;
      return traffic;
    }
  }
}
