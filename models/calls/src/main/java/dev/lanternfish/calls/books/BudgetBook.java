package dev.lanternfish.calls.books;

import dev.lanternfish.core.model.ModelSettings;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Shares one statement's budget among its accounts, whose ceilings never add up to more. */
final class BudgetBook {
  /** What a node has held for this long without a word is taken as spent. */
  private static final long SILENCE = TimeUnit.SECONDS.toNanos(5);

  /** How long open requests get to finish, since their answers are paid for and can be kept. */
  private static final long GRACE = TimeUnit.SECONDS.toNanos(2);

  private record Share(Reports.Claim claim, Amount ceiling, long heardAt) {}

  /**
   * What the user's daily limit leaves for this statement.
   *
   * @param afterHeld if the user's other statements spend all that they hold
   * @param afterSpent if they spend no more
   */
  record DailyRoom(double afterHeld, double afterSpent) {}

  private final Amount budget;
  private final Map<Long, Share> shares = new HashMap<>();
  private @Nullable String refusal;
  private long refusedAt;

  BudgetBook(ModelSettings.Budget budget) {
    this.budget = new Amount(budget.calls(), budget.tokens(), budget.cost());
  }

  /** The account's new ceiling. */
  Amount grant(long account, Reports.Claim claim, DailyRoom daily, long now) {
    shares.remove(account);
    Amount room = limit(daily.afterHeld()).minus(held());
    Amount needed = claim.needed();
    boolean useful = needed == null || needed.fits(room);
    Amount ceiling = useful ? claim.wanted().min(room).max(claim.held()) : claim.held();
    shares.put(account, new Share(claim, ceiling, now));
    if (needed != null && !useful && refusal == null) {
      refusal = overrun(spent(now).plus(needed.minus(claim.committed())), daily);
      refusedAt = now;
    }
    return ceiling;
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

  Amount held() {
    return shares.values().stream().map(Share::ceiling).reduce(Amount.ZERO, Amount::plus);
  }

  Amount spent(long now) {
    return shares.values().stream()
        .map(share -> now - share.heardAt() > SILENCE ? share.ceiling() : share.claim().spent())
        .reduce(Amount.ZERO, Amount::plus);
  }

  private Amount limit(double dailyRoom) {
    return budget.min(new Amount(Long.MAX_VALUE, Long.MAX_VALUE, dailyRoom));
  }

  private @Nullable String overrun(Amount total, DailyRoom daily) {
    if (total.cost() > daily.afterSpent()) {
      return "the statement would pass the user's daily_model_cost";
    }
    if (total.calls() > budget.calls()) {
      return "the statement would pass max_model_calls = " + budget.calls();
    }
    if (total.tokens() > budget.tokens()) {
      return "the statement would pass max_model_tokens = " + budget.tokens();
    }
    if (total.cost() > budget.cost()) {
      return "the statement would pass max_model_cost = "
          + BigDecimal.valueOf(budget.cost()).stripTrailingZeros().toPlainString();
    }
    return null;
  }
}
