package dev.lanternfish.calls.books;

import dev.lanternfish.core.model.CallStats;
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
      new Method<>("calls.report", Reports.class, Grants.class, Duration.ofSeconds(2));

  /** From a coordinator to every node: end this statement's accounts and report them. */
  static final Method<String, Reports> SETTLE =
      new Method<>("calls.settle", String.class, Reports.class, Duration.ofSeconds(1));

  record Report(String statement, long account, Map<Integer, Site> sites, Claim claim) {}

  /**
   * @param kind the model and function, under which latencies are remembered
   * @param logMillis the sum of the logarithms of {@code timed} latencies
   */
  record Site(
      String kind,
      CallStats stats,
      long timed,
      double logMillis,
      long hedgesWanted,
      long hedgesWon,
      long hedgesLost) {}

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
   * @param refusal why the statement must fail, once its budget is used up
   */
  record Grant(Amount ceiling, @Nullable String refusal, Map<Integer, Hedges> hedges) {}

  /**
   * @param afterMillis the age at which to hedge a request; 0 for never
   * @param allowed how many the account may send at the site in all
   */
  record Hedges(long afterMillis, long allowed) {}
}
