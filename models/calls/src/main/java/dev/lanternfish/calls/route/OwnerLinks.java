package dev.lanternfish.calls.route;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Frames;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Parts;
import dev.lanternfish.calls.wire.Rounds;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's links to the owners, kept in step with the deals. */
final class OwnerLinks {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerLinks.class);
  private static final Duration CHECK_EVERY = Duration.ofMillis(500);
  private static final Duration BEAT_EVERY = Duration.ofMillis(100);

  /** By then a stopping node has had most of its answers, and few calls need a frame. */
  private static final Duration HURRY_AFTER = Duration.ofSeconds(2);

  private static final Method<String, Void> HELLO =
      new Method<>("calls.hello", String.class, Void.class, CHECK_EVERY);

  private final Rpc rpc;
  private final Membership membership;
  private final Loop loop;
  private final Flusher flusher;
  private final Parts parts;
  private final Routes routes;
  private final Map<Peer, OwnerLink> links = new LinkedHashMap<>();
  private final Set<Runnable> retries = new LinkedHashSet<>();
  private final List<Runnable> lateListeners = new CopyOnWriteArrayList<>();

  /** By statement. Each lasts while one of its tasks refers to it. */
  private final Map<String, Rounds> rounds = new MapMaker().weakValues().makeMap();

  private boolean strays;

  OwnerLinks(Rpc rpc, Membership membership, Loop loop, Flusher flusher, Parts parts) {
    this.parts = parts;
    this.rpc = rpc;
    this.membership = membership;
    this.loop = loop;
    this.flusher = flusher;
    routes = new Routes(membership, loop::nanos);
    rpc.handle(HELLO, (_, _) -> CompletableFuture.runAsync(() -> {}, loop));
    loop.repeat(this::check, CHECK_EVERY.toNanos());
    loop.repeat(this::beat, BEAT_EVERY.toNanos());
  }

  /** Any thread. */
  Rounds roundsOf(StatementContext statement) {
    return rounds.computeIfAbsent(
        statement.id(), _ -> new Rounds(flusher, statement.workload().job()));
  }

  @Nullable OwnerLink linkFor(Pool pool, int shard) {
    return linkFor(routes.assignment(pool), shard);
  }

  /** While this stays the same, so does each shard's link, if that has lanes. */
  int routesVersion() {
    return routes.version();
  }

  /** Null if all of the pool's owners are late. */
  @Nullable OwnerLink substituteFor(Pool pool, int shard) {
    return linkFor(routes.substitutes(pool), shard);
  }

  private @Nullable OwnerLink linkFor(Optional<ShardAssignment> assignment, int shard) {
    return assignment.isEmpty()
        ? null
        : links.computeIfAbsent(assignment.get().owner(shard), this::connect);
  }

  /** Whether the heirs of a lost owner may still be taking over its shards. */
  boolean hasJustLostOne() {
    return routes.hasJustLostOwner();
  }

  /** Pings a worker for a while, so that {@link #isLate} can tell. */
  void watch(Peer worker) {
    links.computeIfAbsent(worker, this::connect).pulse.watch();
  }

  /** Any thread. */
  boolean isLate(Peer worker) {
    return routes.late().contains(worker);
  }

  /** The listener runs on the loop, whenever another worker is found late. Any thread. */
  void onLate(Runnable listener) {
    lateListeners.add(listener);
  }

  private void beat() {
    Map<Peer, Integer> missed = new LinkedHashMap<>();
    for (OwnerLink link : links.values()) {
      if (link.pulse.isWatched()) {
        link.pulse.beat();
        missed.put(link.owner(), link.pulse.missedBeats());
        link.ping();
      }
    }
    Set<Peer> before = routes.late();
    routes.setLate(Lateness.judge(missed, before));
    for (Peer worker : routes.late()) {
      OwnerLink link = requireNonNull(links.get(worker));
      link.pulse.watch();
      link.lanes().forEach(lane -> lane.client.late(lane));
    }
    if (!before.containsAll(routes.late())) {
      LOG.info("Small statements go round {}, which is late in answering", routes.late());
      lateListeners.forEach(Runnable::run);
    }
  }

  List<Peer> ownersOf(Pool pool) {
    return routes.assignment(pool).map(ShardAssignment::owners).orElse(List.of());
  }

  /** With those that this node avoids. */
  List<Peer> dealtTo(Gateway gateway) {
    return membership.assignment(gateway.name()).map(ShardAssignment::owners).orElse(List.of());
  }

  void complainOf(Peer owner) {
    membership.complainOf(owner);
  }

  Gateway firstGateway(Pool pool) {
    return membership.routes(pool).getFirst().gateway();
  }

  /** Whether a working leader deals the gateway to none of its workers. */
  boolean seemsDropped(Gateway gateway) {
    return membership.assignment(gateway.name()).isEmpty()
        && !membership.activeWorkers().isEmpty()
        && membership.leader().isPresent();
  }

  /** Runs the task once, when the deals change or soon anyway. */
  void retryLater(Runnable task) {
    retries.add(task);
  }

  void receive(Link from, List<Frame> frames) {
    if (links.get(from.peer()) instanceof OwnerLink link && link.link == from) {
      frames.forEach(frame -> link.receive((Frame.ToAsker) frame));
    }
  }

  void assignmentsChanged() {
    routes.forget();
    strays = true;
    reroute();
  }

  private OwnerLink connect(Peer owner) {
    OwnerLink link = new OwnerLink(rpc.link(owner, Frames.TOPIC), loop, flusher, parts);
    link.link.closed().thenRunAsync(() -> lost(owner, link), loop);
    return link;
  }

  private void lost(Peer owner, OwnerLink link) {
    links.remove(owner, link);
    List<CallStream> lanes = link.lanes();
    if (!lanes.isEmpty()) {
      routes.avoid(owner);
    }
    lanes.forEach(lane -> lane.client.lost(lane));
  }

  /** See {@link Router#hurry}. */
  void hurry() {
    loop.schedule(this::hedgeAll, HURRY_AFTER.toNanos());
  }

  private void hedgeAll() {
    links.values().forEach(link -> link.lanes().forEach(CallStream::hedgeAll));
    loop.schedule(this::hedgeAll, CHECK_EVERY.toNanos());
  }

  private void check() {
    List.copyOf(links.values()).forEach(OwnerLink::check);
    routes.avoided().forEach(this::forgiveIfItAnswers);
    if (routes.forgive()) {
      assignmentsChanged();
    } else {
      reroute();
    }
  }

  /** The fault may have been this node's own, and while routes differ, calls are not shared. */
  private void forgiveIfItAnswers(Peer owner) {
    rpc.call(owner, HELLO, "")
        .thenRunAsync(
            () -> {
              if (routes.forgive(owner)) {
                assignmentsChanged();
              }
            },
            loop);
  }

  /** A stray whose request is open stays, and is recalled again in case that request fails. */
  private void reroute() {
    List<Runnable> due = List.copyOf(retries);
    retries.clear();
    due.forEach(Runnable::run);
    if (strays) {
      strays = false;
      for (OwnerLink link : List.copyOf(links.values())) {
        moveStrays(link);
      }
    }
  }

  /**
   * A slow worker may be many seconds behind on its link, so it is not asked to give calls back.
   * Their new owners ask it about the requests that it has open.
   */
  private void moveStrays(OwnerLink link) {
    if (membership.isSlow(link.owner()) && link.lanes().stream().anyMatch(CallStream::hasStrays)) {
      link.link.close();
      return;
    }
    for (CallStream lane : link.lanes()) {
      strays |= lane.recallStrays();
    }
  }
}
