package dev.lanternfish.calls.spending;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.calls.wire.Advance;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.statement.StatementContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One statement on one node, for as long as the node holds its lease. A request first reserves the
 * most that it can cost, within a ceiling from the ledger, so budgets hold without a round trip for
 * each. Its {@link Bill} then replaces the reservation.
 */
public final class Account {
  private static final int MOST_REQUESTS_AHEAD = 1024;
  private static final int LEAST_REQUESTS_AHEAD = 2;
  private static final int LEAST_UNPROVEN = 4;
  private static final int LIKELY_EXCESS = 2000;
  static final int PARTS_OF_BUDGET = 8;
  private static final int QUICK_ROUNDS = 25;
  private static final int ROUNDS_PER_SLOW_REPORT = 3;

  /** The owner's side of the statement. */
  public interface Spender {
    /** How many requests wait to be sent. */
    long demand();

    /** It may have a lease, budget or hedges that it lacked. */
    void resume();

    void fail(SqlException error);

    void end();
  }

  private final long id;
  private final StatementContext statement;
  private final StatementLeases.Lease lease;
  private final Runnable reportSoon;
  private final Consumer<Reports.Correction> corrections;
  private final Map<CallSite, SiteTally> tallies = new LinkedHashMap<>();
  private @Nullable Spender spender;
  private Reports.@Nullable Report acknowledged;

  /** Null once the ledger has said that nothing limits the statement. */
  private @Nullable Amount ceiling = Amount.ZERO;

  private long reservedTokens;
  private double reservedCost;
  private int open;
  private long rounds;
  private long ahead = MOST_REQUESTS_AHEAD;
  private long sentSinceReport;
  private Amount latestRequest = Amount.ZERO;
  private @Nullable Amount stuckOn;
  private boolean underLimit = true;
  private boolean costLimited;
  private double stake = Double.MAX_VALUE;

  private boolean advanced;
  private long reportedInRound;
  private boolean failed;
  private boolean ended;

  Account(
      long id,
      StatementContext statement,
      StatementLeases.Lease lease,
      Runnable reportSoon,
      Consumer<Reports.Correction> corrections) {
    this.corrections = corrections;
    this.id = id;
    this.statement = statement;
    this.lease = lease;
    this.reportSoon = reportSoon;
  }

  public StatementContext statement() {
    return statement;
  }

  public SiteTally tally(CallSite site) {
    return tallies.computeIfAbsent(site, SiteTally::new);
  }

  /** In place of the first grant. */
  void take(Advance advance) {
    advanced = true;
    ceiling = null;
    underLimit = advance.underLimit();
  }

  /** Asks for the first grant at once, so that it comes with the lease. */
  public void attach(Spender spender) {
    this.spender = spender;
    if (!advanced) {
      reportSoon();
    }
  }

  public boolean maySend() {
    return !ended && !failed && lease.isValid();
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Whether a LIMIT bounds the statement's calls. */
  public boolean isUnderLimit() {
    return underLimit;
  }

  /** Whether any cost limit binds the statement. */
  public boolean isCostLimited() {
    return costLimited;
  }

  /** Reports without waiting for the next round, since something waits for the answer. */
  public void reportSoon() {
    reportSoon.run();
  }

  /**
   * Whether a request must wait for more of the site's replies, which show if the model keeps to
   * its cap. The open ones that those do not vouch for must fit a small part of the budget even if
   * it does not.
   */
  public boolean awaitsReplies(SiteTally site, Model model) {
    long excess = (site.unproven() + 1) * LIKELY_EXCESS;
    return site.unproven() >= LEAST_UNPROVEN
        && (excess * PARTS_OF_BUDGET > statement.models().budget().tokens()
            || model.cost(0, excess) > stake);
  }

  public boolean covers(Amount request) {
    latestRequest = request;
    return ceiling == null || committed().plus(request).fits(ceiling);
  }

  /** Notes a request that is not covered, and that the statement cannot do without. */
  public void need(Amount request) {
    if (stuckOn == null) {
      reportSoon();
    }
    stuckOn = request;
  }

  /** Counts a request that is being sent. */
  public void send(SiteTally site, SiteTally.Purpose purpose, Amount worstCase) {
    reserve(site, worstCase);
    site.sent(purpose);
    sentSinceReport++;
    stuckOn = null;
  }

  /** Each reservation must be settled once. */
  public void reserve(SiteTally site, Amount worstCase) {
    checkState(!ended && covers(worstCase), "a request is outside its statement's budget");
    open++;
    site.reserved();
    reservedTokens += worstCase.tokens();
    reservedCost += worstCase.cost();
  }

  public void settle(SiteTally site, Amount worstCase, Bill bill) {
    checkState(open > 0, "a request was billed twice");
    site.add(bill);
    reservedTokens -= worstCase.tokens();
    reservedCost = --open == 0 ? 0 : reservedCost - worstCase.cost();
    if (stuckOn != null) {
      reportSoon();
    }
  }

  /** Puts the day's usage right for a request that outlived the statement. */
  public void correct(Model model, Bill estimate, Bill real) {
    var more =
        new CallStats(
                0,
                0,
                0,
                0,
                0,
                real.inputTokens() - estimate.inputTokens(),
                real.outputTokens() - estimate.outputTokens(),
                real.cost() - estimate.cost())
            .withCached(real.cachedTokens());
    if (!more.equals(CallStats.ZERO)) {
      corrections.accept(new Reports.Correction(statement, model.name(), more));
    }
  }

  /** Counts a request in the day's usage alone, so that it takes nothing from the budget. */
  public void addToDay(Model model, Bill bill) {
    var used =
        new CallStats(1, 0, 0, 0, 0, bill.inputTokens(), bill.outputTokens(), bill.cost())
            .withCached(bill.cachedTokens());
    corrections.accept(new Reports.Correction(statement, model.name(), used));
  }

  long id() {
    return id;
  }

  Reports.Report report() {
    List<Reports.Site> sites = new ArrayList<>();
    long waiting = spender == null ? 0 : spender.demand();
    for (SiteTally tally : tallies.values()) {
      sites.add(tally.report());
      waiting += tally.hedgesDue();
    }
    return new Reports.Report(statement.id(), id, sites, claim(ended ? 0 : waiting));
  }

  /**
   * Gives back at once what so many waiting requests will not need, and asks for what they will.
   */
  private Reports.Claim claim(long waiting) {
    Amount committed = committed();
    if (waiting == 0) {
      stuckOn = null;
    }
    Amount wanted = committed.plus(latestRequest.times(Math.min(waiting, requestsAhead())));
    Amount needed = stuckOn == null ? null : committed.plus(stuckOn);
    if (ceiling != null) {
      // A stuck node keeps no crumbs, or several could each hold too little and wait for ever.
      ceiling = needed == null ? ceiling.min(wanted).max(committed) : committed;
    }
    return new Reports.Claim(
        spent(),
        committed,
        ceiling == null ? committed : ceiling,
        needed == null ? wanted : wanted.max(needed),
        needed);
  }

  /** It follows the pace, so that requests that cannot be sent hold no money that others lack. */
  private long requestsAhead() {
    long wish = stuckOn == null ? Math.max(ahead / 2, 4 * sentSinceReport) : 4 * ahead;
    ahead = Math.clamp(wish, LEAST_REQUESTS_AHEAD, MOST_REQUESTS_AHEAD);
    sentSinceReport = 0;
    return ahead;
  }

  /** Whether a round may pass without its report, since only the figures would be later for it. */
  boolean skipsRound() {
    return (++rounds > QUICK_ROUNDS
            && rounds % ROUNDS_PER_SLOW_REPORT != 0
            && ceiling == null
            && !ended)
        || rests();
  }

  /**
   * Whether it stays out of other accounts' rounds too. It knows all that it needs in order to send
   * and to hedge, and most such statements end within two reports.
   */
  boolean rests() {
    return advanced
        && rounds - reportedInRound < ROUNDS_PER_SLOW_REPORT
        && ceiling == null
        && !ended
        && (!statement.models().hedges()
            || tallies.values().stream().allMatch(tally -> tally.hedgeAfterNanos() > 0));
  }

  /** An account that waits for something keeps reporting, since the ledger judges by time too. */
  boolean isNews(Reports.Report report) {
    return open > 0 || (!ended && isWaiting(report)) || !report.equals(acknowledged);
  }

  private boolean isWaiting(Reports.Report report) {
    return stuckOn != null
        || tallies.values().stream().anyMatch(SiteTally::isInDoubt)
        || report.sites().stream().anyMatch(site -> site.health().isPending());
  }

  void granted(Reports.Report report, Reports.Grant grant) {
    acknowledged = report;
    reportedInRound = rounds;
    ceiling = grant.ceiling();
    underLimit = grant.underLimit();
    costLimited = grant.costLimited();
    stake = grant.stake();

    if (grant.failure() instanceof Reports.Failure(SqlState state, String message)) {
      failed = true;
      if (spender != null) {
        spender.fail(new SqlException(state, message));
      }
      return;
    }
    Iterator<SiteTally> inOrder = tallies.values().iterator();
    for (int i = 0; i < report.sites().size(); i++) {
      inOrder.next().granted(report.sites().get(i), grant.sites().get(i));
    }
    resume();
  }

  void resume() {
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
    checkState(open == 0, "an ended statement has requests without a bill");
  }

  private Amount spent() {
    Amount spent = Amount.ZERO;
    for (SiteTally tally : tallies.values()) {
      spent = spent.plus(tally.spent());
    }
    return spent;
  }

  private Amount committed() {
    return spent().plus(new Amount(0, reservedTokens, reservedCost));
  }
}
