package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How many of a relation's rows the nodes above it need.
 *
 * @param limited whether a LIMIT, or a client that stops reading, takes only some
 * @param sortedBy the variables of a sort that comes before that, if there is one
 * @param pacedRows the rows that a LIMIT reads, if the nodes in between will let {@link PaceCalls}
 *     through. Otherwise {@link Limit#ALL}.
 * @param condition that of a filter just above
 */
record Demand(boolean limited, Set<Variable> sortedBy, long pacedRows, Term condition) {
  static final Demand ALL = new Demand(false, Set.of(), Limit.ALL, Logic.TRUE);
  static final Demand READ_IN_PART = new Demand(true, Set.of(), Limit.ALL, Logic.TRUE);

  Demand below(Rel.Unary node) {
    return switch (node) {
      case Rel.Limit limit when limit.count() != Limit.ALL ->
          new Demand(true, Set.of(), limit.rowsRead(), Logic.TRUE);
      case Rel.Aggregate _ -> ALL;
      case Rel.Sort sort ->
          new Demand(limited, Terms.variables(Rels.terms(sort)), pacedRows, Logic.TRUE);
      case Rel.Window window ->
          new Demand(limited, Set.copyOf(Rels.defined(window)), Limit.ALL, Logic.TRUE);
      case Rel.Compute compute -> {
        Map<Variable, Term> definitions = Terms.definitions(compute.assignments());
        List<Term> keys = sortedBy.stream().map(key -> definitions.getOrDefault(key, key)).toList();
        yield new Demand(limited, Terms.variables(keys), pacedRows, Logic.TRUE);
      }
      case Rel.Filter filter -> new Demand(limited, sortedBy, pacedRows, filter.condition());
      default -> new Demand(limited, sortedBy, pacedRows, Logic.TRUE);
    };
  }

  /** For an input of a join or a union. */
  Demand shared() {
    return new Demand(limited, sortedBy, Limit.ALL, Logic.TRUE);
  }

  boolean canPace(Rel rel) {
    return pacedRows != Limit.ALL && Rels.variables(rel).containsAll(sortedBy);
  }
}
