package dev.lanternfish.planner.explain;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the call sites that no LIMIT can stop, since a clause needs all their answers. */
public final class UnstoppedSites {
  private final Map<Integer, String> notes = new HashMap<>();

  private UnstoppedSites() {}

  /** What EXPLAIN says about each, by the site's id. */
  public static Map<Integer, String> notes(Rel rel) {
    UnstoppedSites sites = new UnstoppedSites();
    SharedQueries.relations(rel).forEach(each -> sites.visit(each, Map.of(), null));
    return sites.notes;
  }

  /**
   * Walks down from the root.
   *
   * @param neededAbove the variables that a clause above needs for every row
   * @param rowsNeededBy the nearest clause above that needs every row, unless a LIMIT is nearer
   */
  private void visit(Rel rel, Map<Variable, String> neededAbove, @Nullable String rowsNeededBy) {
    Map<Variable, String> neededBy = new HashMap<>(neededAbove);
    String clause = clause(rel);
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
    Rel node = gated == null ? rel : gated.calls();
    if (node instanceof Rel.Calls calls && !Rels.isLimited(calls)) {
      for (Rel.CallStep step : calls.steps()) {
        for (Rel.CallValue call : step.calls()) {
          boolean decidesRows = gated != null || (step.keep() != null && rowsNeededBy != null);
          note(
              call,
              gated == null ? "row" : "group",
              decidesRows ? rowsNeededBy : neededBy.get(call.answer()));
        }
      }
    }
    String below =
        rel instanceof Rel.Limit || rel instanceof Rel.Sort
            ? null
            : clause != null ? clause : rowsNeededBy;
    Rels.inputs(node).forEach(input -> visit(input, neededBy, below));
  }

  private static @Nullable String clause(Rel rel) {
    return switch (rel) {
      case Rel.Sort _ -> "ORDER BY";
      case Rel.Aggregate _ -> "GROUP BY, DISTINCT or an aggregate";
      case Rel.Window _ -> "a window function";
      case Rel.Join _ -> "a join";
      default -> null;
    };
  }

  private void note(Rel.CallValue call, String unit, @Nullable String clause) {
    if (clause != null) {
      notes.putIfAbsent(
          call.site().id(),
          "every qualifying %s is asked, whatever the LIMIT: %s needs the answers"
              .formatted(unit, clause));
    }
  }
}
