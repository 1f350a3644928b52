package dev.lanternfish.planner.explain;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.cost.Selectivity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Estimates each call site from table statistics. It makes no call and reads no row. */
public final class CallEstimator {
  private final Estimator estimator;
  private final Map<Integer, SiteEstimate> sites = new TreeMap<>();

  private CallEstimator(Estimator estimator) {
    this.estimator = estimator;
  }

  /** The estimates in the order of the sites' ids. */
  public static List<SiteEstimate> estimate(Rel rel, Estimator estimator) {
    CallEstimator calls = new CallEstimator(estimator);
    calls.visit(rel, Map.of(), null);
    return List.copyOf(calls.sites.values());
  }

  /**
   * Walks down from the root.
   *
   * @param neededAbove the variables that a clause above needs for every row
   * @param rowsNeededBy the nearest clause above that needs every row, unless a LIMIT is nearer
   */
  private void visit(Rel rel, Map<Variable, String> neededAbove, @Nullable String rowsNeededBy) {
    Map<Variable, String> neededBy = new HashMap<>(neededAbove);
    String clause =
        switch (rel) {
          case Rel.Sort _ -> "ORDER BY";
          case Rel.Aggregate _ -> "GROUP BY, DISTINCT or an aggregate";
          case Rel.Window _ -> "a window function";
          case Rel.Join _ -> "a join";
          default -> null;
        };
    if (clause != null) {
      Terms.variables(Rels.terms(rel)).forEach(variable -> neededBy.put(variable, clause));
    }
    if (rel instanceof Rel.Compute compute) {
      for (Assignment assignment : compute.assignments()) {
        String reason = neededAbove.get(assignment.variable());
        if (reason != null) {
          Terms.variables(assignment.value()).forEach(variable -> neededBy.put(variable, reason));
        }
      }
    }
    if (rel instanceof Rel.Calls calls) {
      add(calls, neededBy, rowsNeededBy);
    }
    String below =
        rel instanceof Rel.Limit || rel instanceof Rel.Sort
            ? null
            : clause != null ? clause : rowsNeededBy;
    Rels.inputs(rel).forEach(input -> visit(input, neededBy, below));
  }

  private void add(Rel.Calls calls, Map<Variable, String> neededBy, @Nullable String rowsNeededBy) {
    Estimate input = estimator.of(calls.input());
    double rows =
        input.rows() * Math.min(1, calls.limit() / Math.max(estimator.of(calls).rows(), 1));
    for (Rel.CallStep step : calls.steps()) {
      for (Rel.CallValue call : step.calls()) {
        double asked =
            rows
                * Selectivity.of(call.guard(), input)
                * (1 - input.of(call.arguments().getFirst()).nullFraction());
        if (call.site().model().temperature() == 0) {
          asked = Math.min(asked, input.distinct(call.arguments()));
        }
        double bytes =
            call.arguments().stream().mapToDouble(argument -> input.of(argument).bytes()).sum();
        String reason =
            Rels.isLimited(calls)
                ? null
                : step.keep() != null && rowsNeededBy != null
                    ? rowsNeededBy
                    : neededBy.get(call.answer());
        sites.merge(
            call.site().id(),
            SiteEstimate.of(call.site(), Math.max(asked, Math.min(rows, 1)), bytes, reason),
            SiteEstimate::plus);
      }
      rows *= step.keep() == null ? 1 : Selectivity.of(step.keep(), input);
    }
  }
}
