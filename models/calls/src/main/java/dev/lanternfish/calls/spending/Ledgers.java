package dev.lanternfish.calls.spending;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import dev.lanternfish.calls.wire.Advance;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.LoopLock;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The ledgers of the statements that a coordinator runs. One lock guards them all. */
public final class Ledgers {
  private static final int REMEMBERED_KINDS = 10_000;

  private final Rpc rpc;
  private final LoopLock lock = new LoopLock();
  private final Membership membership;
  private final StatementLeases leases;
  private final LongSupplier clock;
  private final Map<String, StatementLedger> open = new HashMap<>();
  private final Map<String, Latency> latencies =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED_KINDS).<String, Latency>build().asMap();
  private DailySpending daily = DailySpending.UNTRACKED;

  public Ledgers(Rpc rpc, Cluster cluster, LongSupplier clock) {
    this.rpc = rpc;
    membership = cluster.membership();
    leases = cluster.leases();
    this.clock = clock;
    rpc.handle(Reports.REPORT, (peer, reports) -> completedFuture(grant(peer.name(), reports)));
    rpc.handle(Reports.TAKE_HEDGES, (_, wanted) -> completedFuture(takeHedges(wanted)));
    rpc.handle(Reports.CORRECT, (_, correction) -> completedFuture(correct(correction)));
  }

  public void reportTo(DailySpending daily) {
    try (var _ = lock.hold()) {
      this.daily = daily;
    }
  }

  public Open open(StatementContext statement, long maxHedgesPerSite) {
    try (var _ = lock.hold()) {
      StatementLedger ledger = new StatementLedger(statement, maxHedgesPerSite, daily, latencies);
      open.put(statement.id(), ledger);
      return new Open(statement.id(), ledger);
    }
  }

  public Bottleneck pace(String statement) {
    try (var _ = lock.hold()) {
      return open.get(statement) instanceof StatementLedger ledger
          ? ledger.pace(clock.getAsLong())
          : Bottleneck.NO_CALLS;
    }
  }

  public QuotaUse quotaUse(String statement) {
    try (var _ = lock.hold()) {
      return open.get(statement) instanceof StatementLedger ledger
          ? ledger.quotaUse(clock.getAsLong())
          : QuotaUse.NONE;
    }
  }

  /** Null if the statement is another coordinator's, or its owners must ask before they spend. */
  @Nullable Advance advanceFor(String statement, CallSite site) {
    try (var _ = lock.hold()) {
      return open.get(statement) instanceof StatementLedger ledger && ledger.needsNoGrant(site)
          ? ledger.advance(leases.vouchFor(statement).orElse(null), site)
          : null;
    }
  }

  private int takeHedges(Reports.HedgesWanted wanted) {
    try (var _ = lock.hold()) {
      return open.get(wanted.statement()) instanceof StatementLedger ledger
          ? ledger.takeHedges(wanted.site(), wanted.count())
          : 0;
    }
  }

  private boolean correct(Reports.Correction correction) {
    try (var _ = lock.hold()) {
      daily.correct(correction.statement(), correction.model(), correction.more());
      return true;
    }
  }

  private Reports.Grants grant(String worker, Reports batch) {
    try (var _ = lock.hold()) {
      long now = clock.getAsLong();
      int workers = membership.activeWorkers().size();
      Map<Long, Reports.Grant> grants = new HashMap<>();
      for (Reports.Report report : batch.reports()) {
        if (open.get(report.statement()) instanceof StatementLedger ledger
            && ledger.record(batch.sequence(), report, now)) {
          grants.put(report.account(), ledger.grant(worker, report, workers, now));
        }
      }
      return new Reports.Grants(grants);
    }
  }

  /** One statement's ledger. Any thread may use it. */
  public final class Open {
    private final String id;
    private final StatementLedger ledger;
    private final Supplier<CompletableFuture<Void>> settled = Suppliers.memoize(this::collect);

    private Open(String id, StatementLedger ledger) {
      this.id = id;
      this.ledger = ledger;
    }

    public Map<Integer, CallStats> bySite() {
      try (var _ = lock.hold()) {
        return ledger.bySite();
      }
    }

    public Optional<String> waitingFor() {
      try (var _ = lock.hold()) {
        return ledger.waitingFor(clock.getAsLong());
      }
    }

    public Optional<String> objection() {
      try (var _ = lock.hold()) {
        return ledger.objection();
      }
    }

    public void runsOn(Peer node) {
      try (var _ = lock.hold()) {
        ledger.tookPart(node.name());
      }
    }

    /**
     * Ends the accounts on the nodes that ran its tasks or have reported, and on the owners that
     * those asked. A node that does not answer keeps the figures of its last report, and what it
     * held counts as spent.
     */
    public CompletableFuture<Void> settle() {
      return settled.get();
    }

    private CompletableFuture<Void> collect() {
      List<String> nodes;
      try (var _ = lock.hold()) {
        ledger.tookPart(rpc.self().name());
        nodes = ledger.nodes();
      }
      return collectFrom(nodes, ConcurrentHashMap.newKeySet())
          .exceptionally(_ -> null)
          .thenRun(this::close);
    }

    private CompletableFuture<Void> collectFrom(List<String> nodes, Set<String> visited) {
      List<String> unvisited = nodes.stream().filter(visited::add).toList();
      return CompletableFuture.allOf(
          unvisited.stream()
              .flatMap(node -> membership.member(node).stream())
              .map(member -> rpc.call(member.peer(), Reports.SETTLE, id))
              .map(
                  reply ->
                      reply.thenCompose(
                          settlement -> {
                            record(settlement.reports());
                            return collectFrom(settlement.asked(), visited);
                          }))
              .toArray(CompletableFuture[]::new));
    }

    private void record(Reports batch) {
      try (var _ = lock.hold()) {
        batch.reports().forEach(each -> ledger.settle(batch.sequence(), each, clock.getAsLong()));
      }
    }

    private void close() {
      try (var _ = lock.hold()) {
        open.remove(id, ledger);
        ledger.close();
      }
    }
  }
}
