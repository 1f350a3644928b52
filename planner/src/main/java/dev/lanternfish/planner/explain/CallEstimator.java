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
    calls.visit(rel, Map.of());
    return List.copyOf(calls.sites.values());
  }

  private void visit(Rel rel, Map<Variable, String> neededAbove) {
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
      add(calls, neededBy);
    }
    Rels.inputs(rel).forEach(input -> visit(input, neededBy));
  }

  private void add(Rel.Calls calls, Map<Variable, String> neededBy) {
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
        sites.merge(
            call.site().id(),
            SiteEstimate.of(
                call.site(),
                Math.max(asked, Math.min(rows, 1)),
                bytes,
                neededBy.get(call.answer())),
            SiteEstimate::plus);
      }
      rows *= step.keep() == null ? 1 : Selectivity.of(step.keep(), input);
    }
  }
}
