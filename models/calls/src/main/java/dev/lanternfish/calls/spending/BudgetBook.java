package dev.lanternfish.calls.spending;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shares one statement's budget, and its hold on the daily limits, among its accounts. Their
 * ceilings never add up to more than either.
 */
final class BudgetBook {
  /** What a node has held for this long without a word is taken as spent. */
  private static final long SILENCE = SECONDS.toNanos(5);

  /** How long open requests get to finish, since their answers are paid for and can be kept. */
  private static final long GRACE = SECONDS.toNanos(2);

  /**
   * Sums of money depend on their order in the last digits. Granting and refusing overlap by this
   * share, so that no request is left waiting between the two.
   */
  private static final double ROUNDING = 1e-9;

  private record Share(Reports.Claim claim, Amount ceiling, long heardAt) {
    Amount unspent() {
      return ceiling.minus(claim.spent());
    }
  }

  private final StatementContext statement;
  private final DailySpending daily;
  private final boolean unlimited;
  private final Amount budget;
  private final Map<Long, Share> shares = new LinkedHashMap<>();
  private @Nullable String refusal;
  private long refusedAt;
  private boolean underDailyLimit;
  private double dailyLeft = Double.MAX_VALUE;
  private double forfeited;

  BudgetBook(StatementContext statement, DailySpending daily) {
    this.statement = statement;
    this.daily = daily;
    ModelSettings.Budget given = statement.models().budget();
    unlimited = given.equals(ModelSettings.Budget.UNLIMITED);
    budget = new Amount(given.calls(), given.tokens(), given.cost());
  }

  /** The account's new ceiling, or null if nothing limits the statement. */
  @Nullable Amount grant(long account, Reports.Claim claim, long now) {
    shares.remove(account);
    Amount others = sum(Share::ceiling);
    Amount needed = requireNonNullElse(claim.needed(), claim.held());
    Amount spent = sum(share -> share.claim().spent()).plus(claim.spent());
    Amount lost = heldBySilent(now);
    Amount gone = spent.plus(lost);
    DailySpending.Deductions deductions =
        daily.deductions(
            statement, budget.minus(gone), others.plus(needed.max(claim.held())).minus(gone));
    Amount room = withLeeway(budget).minus(deductions.withheld()).minus(others);
    Amount ceiling = needed.fits(room) ? claim.wanted().min(room).max(claim.held()) : claim.held();

    // The daily limits count unspent money, and know nothing of accounts.
    forfeit(lost);
    double base = others.cost() - spent.cost() - forfeited;

    var request =
        new DailySpending.Request(
            base + claim.held().cost(),
            base + Math.min(needed.cost(), ceiling.cost()),
            base + ceiling.cost());
    DailySpending.Hold hold = daily.hold(statement, request);
    if (hold != null && hold.granted() < request.wanted()) {
      double cost = Math.max(claim.held().cost(), hold.granted() - base);
      ceiling = new Amount(ceiling.calls(), ceiling.tokens(), cost);
    }
    shares.put(account, new Share(claim, ceiling, now));

    if (claim.needed() != null && !needed.fits(ceiling) && refusal == null) {
      refusal = overrun(needed.minus(claim.committed()), lost.plus(deductions.lost()), hold);
      refusedAt = now;
    }
    underDailyLimit = hold != null;
    dailyLeft = hold == null ? Double.MAX_VALUE : Math.min(hold.left(), Double.MAX_VALUE / 2);
    return unlimited && hold == null ? null : ceiling;
  }

  /** The account has ended, and so holds nothing. */
  void settle(long account, Reports.Claim last, long now) {
    shares.put(account, new Share(last, last.spent(), now));
  }

  /** The accounts that have not been settled may have spent all that they held. */
  void close() {
    Amount lost = sum(Share::unspent).max(Amount.ZERO);
    forfeit(lost);
    daily.abandon(statement, lost);
  }

  private void forfeit(Amount lost) {
    if (underDailyLimit && lost.cost() != forfeited) {
      daily.forfeit(statement, lost.cost() - forfeited);
      forfeited = lost.cost();
    }
  }

  /** Whether an account was last granted too little for its next request. */
  boolean isShort(long now) {
    return shares.values().stream()
        .filter(share -> now - share.heardAt() <= SILENCE)
        .anyMatch(
            share ->
                share.claim().needed() instanceof Amount needed && !needed.fits(share.ceiling()));
  }

  /** A part of the budget, or all that is left of the day's money. */
  double stake() {
    return budget.cost() < Double.MAX_VALUE
        ? Math.min(dailyLeft, budget.cost() / Account.PARTS_OF_BUDGET)
        : dailyLeft;
  }

  /** Null until the statement is sure to need more than it has, and its open requests are in. */
  @Nullable String refusal(long now) {
    boolean over =
        refusal != null
            && (now - refusedAt > GRACE
                || shares.values().stream()
                    .allMatch(share -> share.claim().committed().fits(share.claim().spent())));
    return over ? refusal : null;
  }

  private static Amount withLeeway(Amount budget) {
    return new Amount(
        budget.calls(),
        budget.tokens(),
        Math.min(Double.MAX_VALUE, budget.cost() * (1 + ROUNDING)));
  }

  private Amount heldBySilent(long now) {
    return sum(share -> now - share.heardAt() > SILENCE ? share.unspent() : Amount.ZERO);
  }

  private @Nullable String overrun(Amount next, Amount lost, DailySpending.@Nullable Hold hold) {
    if (hold != null && next.cost() * (1 + ROUNDING) > hold.left()) {

      return "the statement would pass the " + hold.limit();
    }
    Amount total = sum(share -> share.claim().spent()).plus(lost).plus(next);
    if (total.calls() > budget.calls()) {
      return passing("max_model_calls", BigDecimal.valueOf(budget.calls()));
    }
    if (total.tokens() > budget.tokens()) {
      return passing("max_model_tokens", BigDecimal.valueOf(budget.tokens()));
    }
    if (total.cost() > budget.cost()) {
      return passing("max_model_cost", BigDecimal.valueOf(budget.cost()));
    }
    return null;
  }

  /** A job's budget here is only what its earlier runs left, which nobody set. */
  private String passing(String setting, BigDecimal value) {
    return statement.workload().job()
        ? "the job would pass its %s, counting all its runs".formatted(setting)
        : "the statement would pass %s = %s"
            .formatted(setting, value.stripTrailingZeros().toPlainString());
  }

  private Amount sum(Function<Share, Amount> part) {
    Amount sum = Amount.ZERO;
    for (Share share : shares.values()) {
      sum = sum.plus(part.apply(share));
    }
    return sum;
  }
}
