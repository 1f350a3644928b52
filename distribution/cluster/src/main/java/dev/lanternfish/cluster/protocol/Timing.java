package dev.lanternfish.cluster.protocol;

import dev.lanternfish.cluster.Permits;

/** The control plane's times, in nanoseconds. docs/internals/quota.md shows how they add up. */
public final class Timing {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1000 * MILLISECOND;

  /** Earlier than any reading of a clock, yet safe to subtract. */
  public static final long NEVER = Long.MIN_VALUE / 2;

  public static final long TICK = 50 * MILLISECOND;
  public static final long HEARTBEAT = 250 * MILLISECOND;

  /** A member that is silent so long is dropped. It is long enough for a full collection. */
  public static final long SILENCE = 4 * SECOND;

  /** A member whose connection broke is dropped unless it is heard this soon. */
  public static final long RECONNECT = 3 * HEARTBEAT;

  /** How often a leader writes the next ledger when nothing has changed. */
  public static final long LEDGER_PERIOD = SECOND;

  /** How long a leader's leases may run after it began a winning write, or asked for its votes. */
  public static final long HOLD = 6 * SECOND;

  /** Votes prolong a hold only until this long after the last winning write began. */
  public static final long LONG_HOLD = 60 * SECOND;

  /** A coordinator takes over from a leader that is silent and has written nothing for so long. */
  public static final long TAKEOVER = LEDGER_PERIOD + 2 * HEARTBEAT;

  /** It also tries to take over from one that says that it has been trying to write for so long. */
  public static final long STALLED_WRITE = 3 * SECOND;

  /**
   * An owner's lease, from when it asked. It outlasts a takeover, so that the rate does not dip.
   */
  public static final long QUOTA_LEASE = TAKEOVER + 4 * HEARTBEAT;

  /** What two clocks can come to differ by during a lease, with room for timers. */
  public static final long DRIFT = 100 * MILLISECOND;

  /** How long after a lease's end its requests can still arrive. */
  public static final long LAST_ARRIVAL = Permits.DELIVERY_TIMEOUT.toNanos() + DRIFT;

  /** How long after a lease's end a process that froze can still write. */
  public static final long LAST_WRITE = Permits.WRITE_TIMEOUT.toNanos() + SECOND;

  /** How long one write's permits are kept for a lost owner, whose machine may be suspended. */
  public static final long LONGEST_FREEZE = 600 * SECOND;

  /** A statement's lease, from when the holder asked. */
  public static final long STATEMENT_LEASE = 1500 * MILLISECOND;

  /** A holder that has had no renewal for so long drops the statement's work. */
  public static final long STATEMENT_LAPSE = 4 * SECOND;

  private Timing() {}
}
