package dev.lanternfish.calls.books;

import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.CallSite;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One statement on one node, for as long as the node holds its lease. */
public final class Account {
  /** The owner's side of the statement. */
  public interface Spender {
    /** How many requests wait to be sent. */
    long backlog();

    /** It has a lease, budget or hedges that it lacked. */
    void resume();

    void fail(SqlException error);

    void end();
  }

  /** A node that was frozen wakes to a lapsed lease and to replies that are paid for and unread. */
  private static final long READ_BEFORE_LAPSE_MILLIS = 300;

  final long id = ThreadLocalRandom.current().nextLong();
  private final StatementContext statement;
  private final Accounts accounts;
  private final StatementLeases.Lease lease;
  private final Allowance allowance;
  private final Map<Integer, Tally> tallies = new HashMap<>();
  private @Nullable Spender spender;
  private Reports.@Nullable Report acknowledged;
  private boolean ended;

  Account(StatementContext statement, Accounts accounts, StatementLeases leases, EventLoop loop) {
    this.statement = statement;
    this.accounts = accounts;
    allowance = new Allowance(statement.models().budget());
    lease =
        leases.hold(
            statement,
            new StatementLeases.Listener() {
              @Override
              public void onValid() {
                loop.execute(Account.this::resume);
              }

              @Override
              public void onEnded(StatementLeases.End end) {
                long delay = end == StatementLeases.End.LAPSED ? READ_BEFORE_LAPSE_MILLIS : 0;
                loop.schedule(() -> accounts.retire(Account.this), delay, TimeUnit.MILLISECONDS);
              }
            });
  }

  public StatementContext statement() {
    return statement;
  }

  public Allowance allowance() {
    return allowance;
  }

  public Tally tally(CallSite site) {
    return tallies.computeIfAbsent(site.id(), _ -> new Tally(site));
  }

  public void attach(Spender spender) {
    this.spender = spender;
  }

  public boolean maySend() {
    return !ended && lease.isValid();
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Reports without waiting for the next round, since something waits for the answer. */
  public void reportSoon() {
    accounts.reportSoon(statement.coordinator());
  }

  Reports.Report report() {
    Map<Integer, Reports.Site> sites = new HashMap<>();
    long waiting = spender == null ? 0 : spender.backlog();
    for (var entry : tallies.entrySet()) {
      sites.put(entry.getKey(), entry.getValue().report());
      waiting += entry.getValue().hedgesDue();
    }
    return new Reports.Report(statement.id(), id, sites, allowance.claim(ended ? 0 : waiting));
  }

  boolean isNews(Reports.Report report) {
    return allowance.isWaiting() || !report.equals(acknowledged);
  }

  void granted(Reports.Report report, Reports.Grant grant) {
    acknowledged = report;
    allowance.grant(grant.ceiling());
    tallies.forEach(
        (site, tally) -> tally.grant(grant.hedges().getOrDefault(site, new Reports.Hedges(0, 0))));
    if (grant.refusal() != null && spender != null) {
      spender.fail(new SqlException(SqlState.CONFIGURATION_LIMIT_EXCEEDED, grant.refusal()));
    }
    resume();
  }

  private void resume() {
    if (spender != null) {
      spender.resume();
    }
  }

  void end() {
    ended = true;
    lease.close();
    if (spender != null) {
      spender.end();
      spender = null;
    }
  }
}
