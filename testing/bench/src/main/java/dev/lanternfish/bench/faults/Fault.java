package dev.lanternfish.bench.faults;

/** What can befall a cluster on one machine. */
public enum Fault {
  KILL_WORKER,
  WIPE_WORKER,
  DRAIN_WORKER,
  PAUSE_WORKER,
  /** Many short pauses, to catch a worker between checking a lease and sending. */
  STUTTER_WORKER,
  KILL_COORDINATOR,
  STOP_COORDINATOR,
  PAUSE_COORDINATOR,
  KILL_KEEPER,
  PAUSE_KEEPER,
  KILL_KEEPER_AND_WORKER,
  PAUSE_ALL,
  KILL_ALL,
  WIPE_ALL,
  /** Every request fails with a 500. */
  GATEWAY_OUTAGE;

  /** The share of requests that fail with a 500 at other times. */
  static final double USUAL_FAILURE_SHARE = 0.005;
}
