package dev.lanternfish.calls.books;

import dev.lanternfish.core.model.ModelSettings;
import org.jspecify.annotations.Nullable;

/**
 * The part of a statement's budget that one node may spend. A request reserves the most that it can
 * cost before it is sent, so the budget holds without a round trip for each.
 */
public final class Allowance {
  private static final int MOST_REQUESTS_AHEAD = 1024;

  private final boolean unlimited;
  private Amount ceiling = Amount.ZERO;
  private Amount spent = Amount.ZERO;
  private Amount reserved = Amount.ZERO;
  private int open;
  private Amount latest = Amount.ZERO;
  private @Nullable Amount stuckOn;

  Allowance(ModelSettings.Budget budget) {
    unlimited = budget.equals(ModelSettings.Budget.UNLIMITED);
  }

  public boolean covers(Amount request) {
    latest = request;
    return unlimited || committed().plus(request).fits(ceiling);
  }

  /** Notes a request that the statement cannot do without, and says whether that is news. */
  public boolean need(Amount request) {
    boolean news = stuckOn == null;
    stuckOn = request;
    return news;
  }

  public void reserve(Amount request) {
    stuckOn = null;
    open++;
    spent = spent.plus(new Amount(request.calls(), 0, 0));
    reserved = reserved.plus(new Amount(0, request.tokens(), request.cost()));
  }

  /** Replaces a request's reservation with the tokens and money that it used. */
  public void settle(Amount request, long tokens, double cost) {
    spent = spent.plus(new Amount(0, tokens, cost));
    reserved =
        --open == 0 ? Amount.ZERO : reserved.minus(new Amount(0, request.tokens(), request.cost()));
  }

  public boolean isStuck() {
    return stuckOn != null;
  }

  /** Whether it waits on the gateway or the coordinator, and so must keep reporting. */
  boolean isWaiting() {
    return open > 0 || isStuck();
  }

  /**
   * Gives back at once what so many waiting requests will not need, and asks for what they will.
   */
  Reports.Claim claim(long waiting) {
    Amount committed = committed();
    if (waiting == 0) {
      stuckOn = null;
    }
    Amount wanted = committed.plus(latest.times(Math.min(waiting, MOST_REQUESTS_AHEAD)));
    Amount needed = stuckOn == null ? null : committed.plus(stuckOn);
    // A stuck node keeps no crumbs, or several could each hold too little and wait for ever.
    ceiling = needed == null ? ceiling.min(wanted).max(committed) : committed;
    return new Reports.Claim(
        spent, committed, ceiling, needed == null ? wanted : wanted.max(needed), needed);
  }

  void grant(Amount granted) {
    ceiling = granted;
  }

  private Amount committed() {
    return spent.plus(reserved);
  }
}
