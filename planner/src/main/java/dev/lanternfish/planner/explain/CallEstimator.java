package dev.lanternfish.planner.explain;

import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.cost.Sampler;
import dev.lanternfish.planner.cost.Selectivity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Estimates each call site without making a call. */
public final class CallEstimator {
  private final Estimator estimator;
  private final Map<Integer, SiteEstimate> sites = new TreeMap<>();

  private CallEstimator(Estimator estimator) {
    this.estimator = estimator;
  }

  /** The estimates in the order of the sites' ids. */
  public static List<SiteEstimate> estimate(Rel rel, Estimator estimator) {
    CallEstimator calls = new CallEstimator(estimator);
    if (Rels.nodes(rel).stream().anyMatch(Rel.Calls.class::isInstance)) {
      calls.visit(rel, Map.of(), null, 1);
    }
    return List.copyOf(calls.sites.values());
  }

  /**
   * Walks down from the root.
   *
   * @param neededAbove the variables that a clause above needs for every row
   * @param rowsNeededBy the nearest clause above that needs every row, unless a LIMIT is nearer
   * @param limitShare the share of its input that the nearest LIMIT above takes
   */
  private void visit(
      Rel rel,
      Map<Variable, String> neededAbove,
      @Nullable String rowsNeededBy,
      double limitShare) {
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
    GatedCalls gated = GatedCalls.of(rel).orElse(null);
    Rel.Calls calls = gated != null ? gated.calls() : rel instanceof Rel.Calls own ? own : null;
    if (calls != null) {
      boolean stopped = calls.limit() != Limit.ALL || calls.pace() != Pace.NONE;
      double share = (stopped ? limitShare : 1) * (gated == null ? 1 : shareUntilMatch(gated));
      add(calls, share, gated == null ? neededBy : Map.of(), rowsNeededBy);
    }
    double shareBelow =
        rel instanceof Rel.Limit limit
            ? Math.min(1, limit.rowsRead() / Math.max(estimator.of(limit.input()).rows(), 1))
            : limitShare;
    String below =
        rel instanceof Rel.Limit || rel instanceof Rel.Sort
            ? null
            : clause != null ? clause : rowsNeededBy;
    Rels.inputs(calls != null ? calls : rel)
        .forEach(input -> visit(input, neededBy, below, shareBelow));
  }

  /** The share of a group's rows that come before enough have passed. */
  private double shareUntilMatch(GatedCalls gated) {
    Estimate rows = estimator.of(gated.calls());
    double size = Math.max(1, rows.rows() / Math.max(1, rows.distinct(gated.keys())));
    double passing = Math.clamp(Selectivity.of(gated.test(), rows), 1e-9, 1);
    return Math.min(1, gated.count() * (1 - Math.pow(1 - passing, size)) / passing / size);
  }

  private void add(
      Rel.Calls calls,
      double share,
      Map<Variable, String> neededBy,
      @Nullable String rowsNeededBy) {
    Estimate input = estimator.of(calls.input());
    double reaching = share;
    for (Rel.CallStep step : calls.steps()) {
      for (Rel.CallValue call : step.calls()) {
        Inputs inputs = inputs(call, calls.input(), reaching);
        String reason =
            Rels.isLimited(calls)
                ? null
                : step.keep() != null && rowsNeededBy != null
                    ? rowsNeededBy
                    : neededBy.get(call.answer());
        sites.merge(
            call.site().id(),
            SiteEstimate.of(call.site(), inputs.count, inputs.bytesEach, reason),
            SiteEstimate::plus);
      }
      reaching *= step.keep() == null ? 1 : Selectivity.of(step.keep(), input);
    }
  }

  private record Inputs(double count, double bytesEach) {}

  /** What a call sends if it is reached by this share of the rows. */
  private Inputs inputs(Rel.CallValue call, Rel rel, double share) {
    boolean shared = call.site().model().temperature() == 0;
    Sampler.Tally tally = estimator.tally(rel, call.guard(), call.arguments()).orElse(null);
    if (tally != null) {
      return new Inputs(shared ? tally.distinct(share) : tally.rows() * share, tally.bytesPerRow());
    }
    Estimate input = estimator.of(rel);
    double rows = input.rows() * share;
    double asked =
        rows
            * Selectivity.of(call.guard(), input)
            * (1 - input.of(call.arguments().getFirst()).nullFraction());
    return new Inputs(
        Math.max(
            shared ? Math.min(asked, input.distinct(call.arguments())) : asked, Math.min(rows, 1)),
        call.arguments().stream().mapToDouble(argument -> input.of(argument).bytes()).sum());
  }
}
