package dev.lanternfish.cluster;

import dev.lanternfish.core.model.Pool;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The live nodes and the deals, as this node last heard from the leader. A killed node is dropped
 * in about a second and a silent one in about four; if it is heard again, it comes back as the same
 * peer. Links to a dropped node are closed. No method blocks.
 */
public interface Membership {
  Member self();

  /** All live nodes, by name. No two share a name. */
  List<Member> members();

  /**
   * Who owns the gateway's shards, which is the same for all the gateways of a pool. Empty until
   * the leader has seen the gateway, and while no worker is up.
   */
  Optional<ShardAssignment> assignment(String gateway);

  /** The number of owners of the gateway that has most. */
  default int mostOwners() {
    return 0;
  }

  /** A pool as it is now. Empty if it has only ever had one gateway, or its model is dropped. */
  default Optional<Pool> pool(String id) {
    return Optional.empty();
  }

  /** The routes that a statement which began with this pool must use now. */
  default List<Route> routes(Pool planned) {
    return pool(planned.id()).map(planned::routesUnder).orElse(planned.routes());
  }

  /**
   * The leader's name. Empty if it has not answered for 1.5 s, so that a leader that wakes from a
   * pause does not take itself for one.
   */
  Optional<String> leader();

  /** Each member's load by name, fetched from the leader. Empty if the leader does not answer. */
  CompletableFuture<Map<String, NodeLoad>> loads();

  /**
   * Calls the listener after each change of members, owners or pools, for the node's lifetime. It
   * runs on the control thread, so it only hands over.
   */
  void onChange(Consumer<Membership> listener);

  /** Whether no leader has answered for 4 s, so that the others take this node for lost. */
  default boolean isCutOff() {
    return false;
  }

  /** Whether the store has taken none of the leader's writes for so long that no call is sent. */
  default boolean leaderCannotWrite() {
    return false;
  }

  /** Tells the leader that this node's calls are stuck on an owner, so that it deals in another. */
  default void complainOf(Peer owner) {}

  /** Counts answers that this node has stored, since a gateway with large ones gets more owners. */
  default void noteAnswers(String gateway, long bytes) {}

  /**
   * Has one of this node's threads watched. While it neither starts tasks nor computes, the node
   * counts as waiting for the resource, and may be found slow.
   */
  default void watch(Resource resource, Executor thread) {}

  /** Whether its machine has kept this node waiting for much of the last seconds. */
  default boolean isStalling() {
    return false;
  }

  default boolean isSlow(Peer worker) {
    return member(worker.name()).filter(Member::isSlow).isPresent();
  }

  default Optional<Member> member(String name) {
    return members().stream().filter(member -> member.name().equals(name)).findAny();
  }

  default List<Member> activeWorkers() {
    return members().stream().filter(Member::isActiveWorker).toList();
  }
}
