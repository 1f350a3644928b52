package dev.lanternfish.cluster.protocol;

import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.net.Peer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** All that the control plane knows of time, threads and the network. A simulation replaces it. */
public interface Environment {
  /** Nanoseconds on this node's monotonic clock, never negative. Any thread may ask. */
  long now();

  /** How long one of this node's threads has run on a core. */
  long cpuNanos(Thread thread);

  /** Runs a task on the control thread, which runs all of the control plane. Any thread may ask. */
  void execute(Runnable task);

  /** Sends a message, which may be lost, delayed or overtaken. */
  void send(Peer to, Message message);

  /** Does blocking work elsewhere. The future completes on the control thread. */
  <T> CompletableFuture<T> background(Supplier<T> work);

  /** Whether the peer's address is one of this machine's, and nothing listens there. Blocks. */
  boolean isVacant(Peer peer);

  /**
   * Whether the peer's port is vacant or another's, as it is not while the peer is frozen or cut
   * off. The future completes on the control thread, and never fails.
   */
  CompletableFuture<Boolean> hasEnded(Peer peer);

  /**
   * Whether the leader sees what this node writes to its store. The future completes on the control
   * thread, and fails if either cannot tell.
   */
  CompletableFuture<Boolean> writesReach(Peer leader);

  /** Asks the leader for the members' loads. Empty if it does not answer. Any thread may ask. */
  CompletableFuture<Map<String, NodeLoad>> loads(Peer leader);
}
