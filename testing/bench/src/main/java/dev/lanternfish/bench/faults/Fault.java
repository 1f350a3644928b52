package dev.lanternfish.bench.faults;

import com.google.common.collect.ImmutableSet;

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
  KILL_LEADER,
  PAUSE_LEADER,
  KILL_LEADER_AND_WORKER,
  /** A coordinator is killed as soon as it is seen at that work, as in the next two. */
  KILL_IN_COMMIT,
  KILL_IN_MERGE,
  KILL_IN_COLLECTION,
  PAUSE_ALL,
  KILL_ALL,
  WIPE_ALL,
  /** Every request fails with a 500. */
  GATEWAY_OUTAGE,
  /** From 30% to 90% of requests get a 500, a reset or broken JSON. */
  FLAKY_GATEWAY,
  /**
   * No request is answered, for longer than a job may stand still without a reason. On HTTP/1.1 the
   * gateway would run out of sockets, and count the requests that it reads late as a burst.
   */
  SILENT_GATEWAY(Needs.HTTP2),
  /** Three times, any one of MinIO's nodes is killed and started again. */
  RESTART_STORE_NODE(Needs.MINIO),
  PAUSE_STORE(Needs.MINIO),
  /** From the other nodes, as are the next three. */
  CUT_WORKER(Needs.NETWORK),
  CUT_LEADER(Needs.NETWORK),
  /** It still hears them. */
  MUTE_COORDINATOR(Needs.NETWORK),
  /** The leader and half of the workers. */
  SPLIT_NODES(Needs.NETWORK),
  CUT_WORKER_FROM_GATEWAY(Needs.NETWORK),
  /** Short cuts of all workers, after each of which their buffered requests arrive at once. */
  FLICKER_GATEWAY(Needs.NETWORK),
  CUT_WORKER_FROM_STORE(Needs.NETWORK, Needs.MINIO),
  /** From the other nodes and the store, but not from its clients. */
  ISOLATE_LEADER(Needs.NETWORK, Needs.MINIO);

  private enum Needs {
    NETWORK,
    MINIO,
    HTTP2
  }

  private final ImmutableSet<Needs> needs;

  Fault(Needs... needs) {
    this.needs = ImmutableSet.copyOf(needs);
  }

  boolean isPossible(boolean network, boolean minio, boolean http2) {
    return (network || !needs.contains(Needs.NETWORK))
        && (minio || !needs.contains(Needs.MINIO))
        && (http2 || !needs.contains(Needs.HTTP2));
  }

  /** The share of requests that fail with a 500 at other times. */
  static final double USUAL_FAILURE_SHARE = 0.005;
}
