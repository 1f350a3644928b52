package dev.lanternfish.calls.simulation;

import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.Load;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A stand-in for the control plane, which has a simulation of its own. */
final class Control implements StatementLeases {
  private static final long NEWS_DELAY = Timeline.nanos(0.7);

  final Map<String, Allowance> quotas = new LinkedHashMap<>();

  final Set<String> dropped = new HashSet<>();

  /** A low quota has few owners. */
  int mostOwners = Integer.MAX_VALUE;

  /** Whether any shard has had two owners. */
  boolean shardsMoved;

  private final Timeline time;
  private final List<Member> members = new ArrayList<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final Set<List<Object>> unreachable = new HashSet<>();
  private final Map<String, Deal> deals = new HashMap<>();
  private final Map<String, Set<Listener>> holders = new HashMap<>();

  Control(Timeline time) {
    this.time = time;
  }

  void join(Member member, Runnable onChange) {
    members.add(member);
    listeners.add(onChange);
    deal();
  }

  void leave(Member member) {
    time.after(
        NEWS_DELAY,
        () -> {
          members.remove(member);
          deal();
        });
  }

  void deal() {
    deals.clear();
    List<Peer> workers = members.stream().filter(Member::isActiveWorker).map(Member::peer).toList();
    for (String gateway : quotas.keySet()) {
      List<Peer> able =
          workers.stream().filter(peer -> !unreachable.contains(List.of(gateway, peer))).toList();
      if (!workers.isEmpty() && !dropped.contains(gateway)) {
        deals.put(
            gateway,
            new Deal((able.isEmpty() ? workers : able).stream().limit(mostOwners).toList()));
      }
    }
    shardsMoved |= time.now() > 0;
    listeners.forEach(Runnable::run);
  }

  /** As on nodes that were cut off from the coordinator for a while. */
  void lapse(String statement) {
    if (holders.replace(statement, new LinkedHashSet<>()) instanceof Set<Listener> held) {
      held.forEach(listener -> listener.onEnded(End.LAPSED));
    }
  }

  @Override
  public Grant grant(String statement) {
    holders.put(statement, new LinkedHashSet<>());
    return () -> holders.remove(statement).forEach(listener -> listener.onEnded(End.REVOKED));
  }

  @Override
  public Grant grant(String statement, BooleanSupplier fresh) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Lease hold(StatementContext statement, Listener listener) {
    Set<Listener> held = holders.getOrDefault(statement.id(), new HashSet<>());
    held.add(listener);
    if (!holders.containsKey(statement.id())) {
      listener.onEnded(End.REVOKED);
    }
    return new Lease() {
      @Override
      public boolean isValid() {
        return holders.get(statement.id()) == held;
      }

      @Override
      public void close() {
        held.remove(listener);
      }
    };
  }

  Cluster seenBy(Member self) {
    return new View(self);
  }

  private final class View implements Cluster, Membership {
    private final Member self;

    View(Member self) {
      this.self = self;
    }

    @Override
    public Permits permits(String gateway) {
      return quotas
          .get(gateway)
          .share(
              () ->
                  deal(gateway).map(deal -> deal.shardCount(self.peer())).orElse(0)
                      / (double) Deal.SHARDS,
              reachable -> time.after(NEWS_DELAY, () -> setReachable(gateway, reachable)));
    }

    private void setReachable(String gateway, boolean reachable) {
      List<Object> key = List.of(gateway, self.peer());
      if (reachable ? unreachable.remove(key) : unreachable.add(key)) {
        Control.this.deal();
      }
    }

    @Override
    public Member self() {
      return self;
    }

    @Override
    public List<Member> members() {
      return List.copyOf(members);
    }

    @Override
    public Optional<Deal> deal(String gateway) {
      return Optional.ofNullable(deals.get(gateway));
    }

    @Override
    public Optional<String> keeper() {
      return Optional.of("coordinator");
    }

    @Override
    public Membership membership() {
      return this;
    }

    @Override
    public StatementLeases leases() {
      return Control.this;
    }

    @Override
    public void onChange(Consumer<Membership> listener) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Map<String, Load>> loads() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> quotasInForce(long catalogVersion) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> joined() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> drain() {
      throw new UnsupportedOperationException();
    }
  }
}
