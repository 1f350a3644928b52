package dev.lanternfish.planner.explain;

import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.calls.Demand;
import dev.lanternfish.planner.calls.Obstacle;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.cost.Selectivity;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the call sites that a LIMIT does not stop, or would not if there were one, and says why.
 */
public final class UnstoppedSites {

  private final Map<Integer, String> notes = new HashMap<>();
  private final Estimator estimator;

  private UnstoppedSites(Estimator estimator) {
    this.estimator = estimator;
  }

  /** What EXPLAIN says about each, by the site's id. */
  public static Map<Integer, String> notes(Rel rel, Estimator estimator) {
    UnstoppedSites sites = new UnstoppedSites(estimator);
    sites.visit(rel, Demand.first(1), null);
    for (SharedQuery shared : SharedQueries.of(rel)) {
      sites.visit(shared.rel(), Demand.ALL, Obstacle.SHARED_ROWS);
    }
    return sites.notes;
  }

  private static boolean isSampled(Rel.Calls calls) {
    return Rels.anyTerm(
        calls,
        term -> term instanceof Term.Call call && call.function().equals(Selectivity.EXPECT_ROWS));
  }

  /**
   * @param otherwise the reason to give if the demand has none
   */
  private void visit(Rel rel, Demand demand, @Nullable Obstacle otherwise) {
    if (rel instanceof Rel.Limit limit && !limit.passesDemand() && limit.count() != Limit.ALL) {
      visit(limit.input(), Demand.ALL.on(limit, limit.input(), estimator), Obstacle.HELD_SIDE);
      return;
    }
    GatedCalls gated = GatedCalls.of(rel).orElse(null);
    Demand onCalls = gated == null ? demand : demand.on(rel, gated.calls(), estimator);
    Rel node = gated == null ? rel : gated.calls();
    if (node instanceof Rel.Calls calls && !Rels.isLimited(calls) && !isSampled(calls)) {
      Demand reached = gated == null ? demand.on(calls, calls.input(), estimator) : onCalls;
      Obstacle reason =
          reached.isPaced() || reached.obstacle() == null ? otherwise : reached.obstacle();
      if (reason != null) {
        String note =
            "every qualifying %s is asked, whatever the LIMIT: %s"
                .formatted(gated == null ? "row" : "group", reason.describe(reached.clause()));
        calls
            .steps()
            .forEach(
                step -> step.calls().forEach(call -> notes.putIfAbsent(call.site().id(), note)));
      }
    }
    for (Rel input : Rels.inputs(node)) {
      visit(
          input,
          onCalls.on(node, input, estimator),
          node instanceof Rel.Limit ? Obstacle.HELD_SIDE : otherwise);
    }
  }
}
