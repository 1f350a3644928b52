package dev.lanternfish.planner.physical;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A join with no key of which any few pairs are wanted for each left row, as a correlated LIMIT
 * with no order leaves it.
 *
 * <pre>
 * Filter number &lt;= 3
 *   Window number := row_number partition by x
 *     Join on y &lt;&gt; x
 * </pre>
 *
 * @param replaced the node below the window whose rows the join gives
 */
record FirstPartners(Rel replaced, Rel.Join join, long count) {
  /** Fewer pairs are all tried in no time. */
  private static final double MANY_PAIRS = 1_000_000;

  /** For fewer rows, it is quicker to try every pair than to hold a large side. */
  private static final double MANY_SEARCHING_ROWS = 1000;

  static Optional<FirstPartners> below(Rel node, Estimator estimator) {
    if (!(node instanceof Rel.Filter(Rel.Window window, Term condition))
        || !window.orderBy().isEmpty()
        || window.partitionBy().isEmpty()) {
      return Optional.empty();
    }
    long count = RowNumbers.highestKept(window, condition);
    Rel pairs = belowValues(window.input());
    if (count == Limit.ALL
        || Rels.nodes(pairs).stream()
            .anyMatch(each -> each instanceof Rel.Calls calls && calls.isStopped())) {
      return Optional.empty();
    }
    return asJoin(pairs).filter(join -> !hasKey(join)).stream()
        .flatMap(join -> Stream.of(join, Rels.rejoin(join, join.right(), join.left())))
        .filter(
            join -> Set.<Term>copyOf(Rels.variables(join.left())).containsAll(window.partitionBy()))
        .filter(join -> pays(join, estimator))
        .map(join -> new FirstPartners(pairs, join, count))
        .findFirst();
  }

  private static Rel belowValues(Rel rel) {
    return rel instanceof Rel.Compute compute ? belowValues(compute.input()) : rel;
  }

  /** A condition that can fail stands above its join. */
  private static Optional<Rel.Join> asJoin(Rel rel) {
    return switch (rel) {
      case Rel.Join join when join.kind() == JoinKind.INNER -> Optional.of(join);
      case Rel.Filter(Rel input, Term test) when !Terms.isAnchored(test) ->
          asJoin(input)
              .map(
                  join ->
                      Rels.rejoin(
                          join, join.left(), join.right(), List.of(join.condition(), test)));
      default -> Optional.empty();
    };
  }

  static boolean hasKey(Rel.Join join) {
    return Logic.conjuncts(join.condition()).stream()
        .anyMatch(
            test ->
                Equality.between(test, Rels.variables(join.left()), Rels.variables(join.right()))
                    .isPresent());
  }

  private static boolean pays(Rel.Join join, Estimator estimator) {
    double searching = estimator.of(join.left()).rows();
    Estimate held = estimator.of(join.right());
    return searching * held.rows() > MANY_PAIRS
        && (searching > MANY_SEARCHING_ROWS
            || held.bytes(Rels.variables(join.right())) <= Estimate.MAX_HELD_BYTES);
  }
}
