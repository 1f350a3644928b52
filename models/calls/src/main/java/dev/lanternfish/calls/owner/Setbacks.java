package dev.lanternfish.calls.owner;

/** What has gone wrong for one flight so far. */
final class Setbacks {
  /** Failures that count against the input, because other requests succeeded meanwhile. */
  int counted;

  /** Failures in a row with no success beside them, which may be an outage. */
  int unproven;

  /** Replies of "Request too large". */
  int oversized;

  /** When the last failed attempt was sent. */
  long failedAttemptSentAt;

  /** The most inputs in a request that carries it. Halved to corner a bad input. */
  int groupLimit = Integer.MAX_VALUE;
}
