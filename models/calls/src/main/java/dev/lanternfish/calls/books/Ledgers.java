package dev.lanternfish.calls.books;

import com.google.common.cache.CacheBuilder;
import dev.lanternfish.calls.StatementCalls;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.net.Rpc;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToDoubleFunction;

/** The ledgers of the statements that a coordinator runs. One lock guards them all. */
public final class Ledgers {
  private static final int REMEMBERED_KINDS = 10_000;

  private final Rpc rpc;
  private final Membership membership;
  private final Map<String, Ledger> open = new HashMap<>();
  private final Map<String, Double> rememberedMedians =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED_KINDS).<String, Double>build().asMap();
  private final Map<String, Double> closedCosts = new HashMap<>();
  private ToDoubleFunction<String> ceilings = _ -> Double.MAX_VALUE;

  public Ledgers(Rpc rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
    rpc.handle(Reports.REPORT, (_, reports) -> CompletableFuture.completedFuture(grant(reports)));
  }

  public synchronized void limitUsers(ToDoubleFunction<String> ceilings) {
    this.ceilings = ceilings;
  }

  public synchronized double costSoFar(String user) {
    return closedCosts.getOrDefault(user, 0.0)
        + open.values().stream()
            .filter(ledger -> ledger.statement.user().equals(user))
            .mapToDouble(Ledger::cost)
            .sum();
  }

  public synchronized StatementCalls open(StatementContext statement, long maxHedgesPerSite) {
    Ledger ledger = new Ledger(statement, maxHedgesPerSite, rememberedMedians);
    open.put(statement.id(), ledger);
    return new Handle(ledger);
  }

  private synchronized Reports.Grants grant(Reports batch) {
    long now = System.nanoTime();
    Map<Long, Reports.Grant> grants = new HashMap<>();
    for (Reports.Report report : batch.reports()) {
      Ledger ledger = open.get(report.statement());
      if (ledger != null) {
        ledger.record(batch.sequence(), report);
        grants.put(report.account(), ledger.grant(report, dailyRoom(ledger, now), now));
      }
    }
    return new Reports.Grants(grants);
  }

  private BudgetBook.DailyRoom dailyRoom(Ledger ledger, long now) {
    if (ledger.statement.models().budget().equals(ModelSettings.Budget.UNLIMITED)) {
      return new BudgetBook.DailyRoom(Double.MAX_VALUE, Double.MAX_VALUE);
    }
    String user = ledger.statement.user();
    double afterHeld = ceilings.applyAsDouble(user) - closedCosts.getOrDefault(user, 0.0);
    double afterSpent = afterHeld;
    for (Ledger other : open.values()) {
      if (other != ledger && other.statement.user().equals(user)) {
        afterHeld -= other.budget.held().cost();
        afterSpent -= other.budget.spent(now).cost();
      }
    }
    return new BudgetBook.DailyRoom(afterHeld, afterSpent);
  }

  private synchronized void record(Ledger ledger, Reports batch) {
    batch.reports().forEach(report -> ledger.record(batch.sequence(), report));
  }

  private final class Handle implements StatementCalls {
    private final Ledger ledger;
    private final AtomicBoolean closed = new AtomicBoolean();

    Handle(Ledger ledger) {
      this.ledger = ledger;
    }

    @Override
    public Map<Integer, CallStats> bySite() {
      synchronized (Ledgers.this) {
        return ledger.bySite();
      }
    }

    /** A node that does not answer keeps the figures of its last report. */
    @Override
    public void close() {
      if (closed.getAndSet(true)) {
        return;
      }
      String id = ledger.statement.id();
      CompletableFuture.allOf(
              membership.members().stream()
                  .map(member -> rpc.call(member.peer(), Reports.SETTLE, id))
                  .map(settled -> settled.thenAccept(batch -> record(ledger, batch)))
                  .toArray(CompletableFuture[]::new))
          .exceptionally(_ -> null)
          .join();
      synchronized (Ledgers.this) {
        open.remove(id, ledger);
        closedCosts.merge(ledger.statement.user(), ledger.cost(), Double::sum);
        ledger.rememberMedians();
      }
    }
  }
}
