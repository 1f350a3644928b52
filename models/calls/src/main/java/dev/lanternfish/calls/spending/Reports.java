package dev.lanternfish.calls.spending;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's accounts as it sends them to a coordinator. All figures are totals, so a report that is
 * lost or repeated does no harm.
 *
 * @param sequence rises with each batch that the node sends
 */
record Reports(long sequence, List<Report> reports) {
  /** From a node to a coordinator, which answers by account. */
  static final Method<Reports, Grants> REPORT =
      new Method<>("calls.report-2", Reports.class, Grants.class, Duration.ofSeconds(2));

  /** From a coordinator to a node: end this statement's accounts and report them. */
  static final Method<String, Settlement> SETTLE =
      new Method<>("calls.settle-2", String.class, Settlement.class, Duration.ofSeconds(1));

  /** From an asker to a coordinator, which answers how many it grants. */
  static final Method<HedgesWanted, Integer> TAKE_HEDGES =
      new Method<>("calls.take-hedges", HedgesWanted.class, Integer.class, Duration.ofSeconds(2));

  /** From a node to a coordinator, once for each such request. */
  static final Method<Correction, Boolean> CORRECT =
      new Method<>("calls.correct", Correction.class, Boolean.class, Duration.ofSeconds(10));

  /** For calls that a late owner has, and that a substitute is to get. */
  record HedgesWanted(String statement, int site, int count) {}

  /** What a reply showed beyond the estimate that its statement ended with. It may be negative. */
  record Correction(StatementContext statement, String model, CallStats more) {}

  /**
   * @param asked the owners that the node has just begun to ask, who may not have reported yet
   */
  record Settlement(Reports reports, List<String> asked) {}

  /**
   * @param sites in an order that only grows
   */
  record Report(String statement, long account, List<Site> sites, Claim claim) {}

  record Site(
      int id,
      String model,
      String function,
      CallStats stats,
      Times times,
      Races races,
      Health health,
      QuotaUse quotaUse) {
    /** Under which latencies are remembered. */
    String kind() {
      return kind(model, function);
    }

    static String kind(String model, String function) {
      return model + "/" + function;
    }
  }

  /**
   * @param counts of answers, by {@link Latency#stepOf}
   * @param usualMillis what the node remembers from other statements, or 0
   */
  record Times(Map<Integer, Long> counts, long usualMillis) {}

  /** Counts of hedges. */
  record Races(long wanted, long won, long lost) {
    private static final long LOSSES_BEFORE_JUDGING = 16;
    private static final long LOSSES_PER_WIN = 3;

    static boolean areLosing(long won, long lost) {
      return lost >= LOSSES_BEFORE_JUDGING && lost > LOSSES_PER_WIN * won;
    }
  }

  /**
   * An account's part of the budget.
   *
   * @param committed what is spent, and the most that open requests can add
   * @param held what the node may still commit up to, whatever the answer is
   * @param wanted the ceiling that it would like
   * @param needed the ceiling without which it cannot send its next request, if it is stuck
   */
  record Claim(
      Amount spent, Amount committed, Amount held, Amount wanted, @Nullable Amount needed) {}

  record Grants(Map<Long, Grant> byAccount) {}

  /**
   * @param ceiling null if nothing limits the statement
   * @param sites in the report's order
   * @param underLimit whether the statement has a LIMIT, whose calls are counted
   * @param stake what the open requests may cost, should the model reason beyond its cap
   */
  record Grant(
      @Nullable Amount ceiling,
      List<SiteGrant> sites,
      boolean underLimit,
      double stake,
      @Nullable Failure failure) {
    /** Whether any cost limit binds the statement. */
    boolean costLimited() {
      return stake < Double.MAX_VALUE;
    }
  }

  /** Why the statement must fail. */
  record Failure(SqlState state, String message) {}

  record SiteGrant(Hedges hedges, boolean inDoubt) {
    static final SiteGrant NONE = new SiteGrant(Hedges.NONE, false);
  }

  /**
   * @param afterMillis the age at which to hedge a request; 0 for never
   * @param allowed how many the account may send at the site in all
   */
  record Hedges(long afterMillis, long allowed) {
    static final Hedges NONE = new Hedges(0, 0);
  }
}
