package dev.lanternfish.calls.asker;

import dev.lanternfish.calls.books.Accounts;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Frames;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A node's asking side. What it holds is bounded by the buffers of the operators that ask. */
public final class Asker {
  private static final long CHECK_MILLIS = 500;
  private static final Method<String, Void> HELLO =
      new Method<>("calls.hello", String.class, Void.class, Duration.ofMillis(CHECK_MILLIS));

  /** Keeps a flood of asks from delaying the loop's paced sends. */
  private static final int ASKS_PER_TURN = 1024;

  private static final long GATHER_MILLIS = 1;

  final EventLoop loop;
  final Accounts accounts;
  final HotAnswers hotAnswers = new HotAnswers();
  private final Rpc rpc;
  private final Flusher flusher;
  private final Routes routes;
  private final Queue<Ask> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean draining = new AtomicBoolean();
  private final Map<Peer, OwnerLink> links = new HashMap<>();
  private final Set<Inquiry> unrouted = new LinkedHashSet<>();
  private boolean strays;

  public Asker(Rpc rpc, Membership membership, Accounts accounts, EventLoop loop, Flusher flusher) {
    this.rpc = rpc;
    this.accounts = accounts;
    this.loop = loop;
    this.flusher = flusher;
    routes = new Routes(membership);
    rpc.handle(HELLO, (_, _) -> CompletableFuture.runAsync(() -> {}, loop));
    loop.scheduleWithFixedDelay(this::check, CHECK_MILLIS, CHECK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Any thread. */
  public ModelCaller caller(StatementContext statement) {
    return new Caller(this, statement);
  }

  /** Any thread. An ask comes a second time if it is cancelled. */
  void submit(Ask ask) {
    inbox.add(ask);
    drainSoon();
  }

  private void drainSoon() {
    if (!draining.get() && draining.compareAndSet(false, true)) {
      loop.execute(this::drain);
    }
  }

  /** A driver submits many asks in a row, and would otherwise wake the loop for every few. */
  private void drain() {
    int taken = 0;
    for (; taken < ASKS_PER_TURN && inbox.poll() instanceof Ask ask; taken++) {
      if (!ask.isDone()) {
        ask.inquiry.route(ask);
      } else if (ask.lane != null) {
        ask.lane.withdraw(ask);
      }
    }
    if (taken > 0) {
      loop.schedule(this::drain, taken == ASKS_PER_TURN ? 0 : GATHER_MILLIS, TimeUnit.MILLISECONDS);
      return;
    }
    draining.set(false);
    if (!inbox.isEmpty()) {
      drainSoon();
    }
  }

  @Nullable OwnerLink linkFor(String gateway, int shard) {
    Optional<Deal> deal = routes.deal(gateway);
    if (deal.isEmpty()) {
      return null;
    }
    return links.computeIfAbsent(deal.get().owner(shard), this::connect);
  }

  private OwnerLink connect(Peer owner) {
    OwnerLink link = new OwnerLink(rpc.link(owner, Frames.TOPIC), loop, flusher);
    link.link.closed().thenRunAsync(() -> lost(owner, link), loop);
    return link;
  }

  private void lost(Peer owner, OwnerLink link) {
    links.remove(owner, link);
    List<Lane> lanes = link.lanes();
    if (!lanes.isEmpty()) {
      routes.avoid(owner);
    }
    lanes.forEach(lane -> lane.inquiry.lost(link));
  }

  public void receive(Link from, List<Frame> frames) {
    OwnerLink link = links.get(from.peer());
    if (link != null && link.link == from) {
      frames.forEach(frame -> link.receive((Frame.ToAsker) frame));
    }
  }

  void retryLater(Inquiry inquiry) {
    unrouted.add(inquiry);
  }

  public void dealsChanged() {
    routes.forget();
    strays = true;
    reroute();
  }

  private void check() {
    List.copyOf(links.values()).forEach(OwnerLink::check);
    routes.avoided().forEach(this::forgiveIfItAnswers);
    if (routes.forgive()) {
      dealsChanged();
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
                dealsChanged();
              }
            },
            loop);
  }

  /** A stray whose request is open stays, and is recalled again in case that request fails. */
  private void reroute() {
    List<Inquiry> waiting = List.copyOf(unrouted);
    unrouted.clear();
    waiting.forEach(Inquiry::retryUnrouted);
    if (strays) {
      strays = false;
      for (OwnerLink link : List.copyOf(links.values())) {
        for (Lane lane : link.lanes()) {
          strays |= lane.recallStrays();
        }
      }
    }
  }
}
