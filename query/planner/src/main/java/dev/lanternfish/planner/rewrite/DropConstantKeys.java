package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;

/**
 * Drops a subquery's sort or DISTINCT on constants, and on values that only the outer row gives.
 * They are the same in all its rows, so its first rows settle it, where each outer row would read
 * them all.
 *
 * <pre>
 * Aggregate by outer.x     Compute outer.x
 *   Scan                     Limit 1
 *                              Scan
 * </pre>
 */
public final class DropConstantKeys {
  private DropConstantKeys() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(rel, DropConstantKeys::ofNode);
  }

  /** The sort by its other keys, or its input if it has none. */
  public static Rel of(Rel.Sort sort) {
    List<Ordering> keys =
        sort.orderBy().stream().filter(key -> !isConstant(key.value(), sort.input())).toList();
    return keys.isEmpty() ? sort.input() : new Rel.Sort(sort.input(), keys, sort.presorted());
  }

  private static Rel ofNode(Rel node) {
    if (node instanceof Rel.Sort sort) {
      return of(sort);
    }
    if (node instanceof Rel.Aggregate aggregate
        && aggregate.calls().isEmpty()
        && !aggregate.keys().isEmpty()
        && aggregate.keyValues().stream().allMatch(key -> isConstant(key, aggregate.input()))) {
      return new Rel.Compute(new Rel.Limit(aggregate.input(), 0, 1), aggregate.keys());
    }
    return node;
  }

  private static boolean isConstant(Term term, Rel rows) {
    if (!Terms.canInline(term) || Terms.hasSubquery(term) || Terms.hasCalls(term)) {
      return false;
    }
    return switch (rows) {
      case Rel.Compute compute ->
          isConstant(
              Terms.substitute(term, Terms.definitions(compute.assignments())), compute.input());
      case Rel.Limit _, Rel.Filter _ -> isConstant(term, ((Rel.Unary) rows).input());
      default -> !Terms.uses(term, Rels.variables(rows));
    };
  }
}
