package dev.lanternfish.calls.simulation;

/** Faults planted around the real code, which the checks must notice. */
enum Bug {
  NONE,
  /** A put takes effect late, so a look-up can overtake it. */
  LATE_PUTS,
  /** The store keeps values, but no row's failure. */
  FAILURES_FORGOTTEN,
  MIXED_UP_REPLY,
  /** A request reaches the gateway and no account. */
  UNCOUNTED_REQUEST
}
