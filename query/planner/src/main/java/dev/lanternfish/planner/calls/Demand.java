package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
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

  private static final double MIN_ROWS_FOR_EACH_TAKEN = 20;

  Demand below(Rel.Unary node) {
    return switch (node) {
      case Rel.Limit limit when limit.count() != Limit.ALL ->
          new Demand(true, Set.of(), limit.rowsRead(), Logic.TRUE);
      case Rel.Aggregate _ -> ALL;
      case Rel.Sort sort ->
          new Demand(limited, Terms.variables(Rels.terms(sort)), pacedRows, Logic.TRUE);
      case Rel.Window window ->
          new Demand(limited, Set.copyOf(Rels.defined(window)), Limit.ALL, Logic.TRUE);
      case Rel.Compute compute ->
          new Demand(limited, sortedBefore(compute.assignments()), pacedRows, Logic.TRUE);
      case Rel.Filter filter -> new Demand(limited, sortedBy, pacedRows, filter.condition());
      default -> new Demand(limited, sortedBy, pacedRows, Logic.TRUE);
    };
  }

  /** For the input of an aggregate, which a LIMIT can pace if it has many groups. */
  Demand belowGroups(Rel.Aggregate aggregate, Estimator estimator) {
    return pacedRows != Limit.ALL
            && sortedBy.stream().limit(1).allMatch(Terms.definitions(aggregate.keys())::containsKey)
            && PaceCalls.hasManyGroups(
                estimator.of(aggregate.input()), aggregate.keyValues(), pacedRows)
        ? new Demand(false, sortedBefore(aggregate.keys()), pacedRows, Logic.TRUE)
        : ALL;
  }

  private Set<Variable> sortedBefore(List<Assignment> assignments) {
    Map<Variable, Term> definitions = Terms.definitions(assignments);
    return Terms.variables(
        sortedBy.stream().map(key -> definitions.getOrDefault(key, key)).toList());
  }

  /** For an input of a join or a union. */
  Demand shared() {
    return new Demand(limited, sortedBy, Limit.ALL, Logic.TRUE);
  }

  boolean canPace(Rel rel) {
    return pacedRows != Limit.ALL && Rels.variables(rel).containsAll(sortedBy);
  }

  /** The same, if rows that tie on the first key turn out to be few. */
  boolean mayPace(Rel rel) {
    return pacedRows != Limit.ALL
        && sortedBy.stream().limit(1).allMatch(Rels.variables(rel)::contains);
  }

  /** Whether pacing these rows saves enough to make up for asking more about each of them. */
  boolean takesFewOf(Rel rel, Estimator estimator) {
    return estimator.of(rel).knownDistinct(List.copyOf(Rels.variables(rel)))
        >= pacedRows * MIN_ROWS_FOR_EACH_TAKEN;
  }
}
