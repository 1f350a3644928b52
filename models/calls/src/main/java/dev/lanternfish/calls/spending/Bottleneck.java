package dev.lanternfish.calls.spending;

/** What holds back a statement's calls just now, in order of weight. */
public enum Bottleneck {
  NO_CALLS,
  /** Requests are open, and the quota has room for more. */
  REPLIES,
  /** Requests wait for permits. */
  QUOTA
}
