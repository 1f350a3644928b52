package dev.lanternfish.planner.physical;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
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
record FirstPartners(Rel replaced, Rel.Join join, Term count) {
  /** Fewer pairs are all tried in no time. */
  private static final double MANY_PAIRS = 1_000_000;

  /** For fewer rows, it is quicker to try every pair than to hold a large side. */
  private static final double MANY_SEARCHING_ROWS = 1000;

  static Stream<FirstPartners> below(Rel node, Estimator estimator) {
    if (!(node instanceof Rel.Filter(Rel rows, Term condition))) {
      return Stream.empty();
    }
    while (rows instanceof Rel.Compute compute) {
      Optional<Term> inlined = Terms.inline(condition, Terms.definitions(compute.assignments()));
      if (inlined.isEmpty()) {
        return Stream.empty();
      }
      condition = inlined.get();
      rows = compute.input();
    }
    if (!(rows instanceof Rel.Window window)
        || !window.orderBy().isEmpty()
        || window.partitionBy().isEmpty()
        || Rels.nodes(window).stream()
            .anyMatch(each -> each instanceof Rel.Calls calls && calls.isStopped())) {
      return Stream.empty();
    }
    long highest = RowNumbers.highestKept(window, condition);
    Optional<Term> count =
        highest == Limit.ALL
            ? RowNumbers.boundOfPartition(window, condition)
            : Optional.of(Terms.bigint(highest));
    return count.filter(bound -> bound.type().equals(SqlType.BIGINT)).stream()
        .flatMap(bound -> among(window.input(), window.partitionBy(), bound, estimator));
  }

  /** So many rows of a partition are enough from each branch of a union too. */
  private static Stream<FirstPartners> among(
      Rel pairs, List<Term> partition, Term count, Estimator estimator) {
    BiFunction<Rel, Map<Variable, Term>, Stream<FirstPartners>> inInput =
        (input, values) -> {
          List<Term> keys = partition.stream().map(key -> Terms.substitute(key, values)).toList();
          return keys.stream().allMatch(Variable.class::isInstance)
              ? among(input, keys, Terms.substitute(count, values), estimator)
              : Stream.empty();
        };
    return switch (pairs) {
      case Rel.Compute compute ->
          inInput.apply(compute.input(), Terms.definitions(compute.assignments()));
      case Rel.SetOperation union ->
          union.branches().stream()
              .flatMap(branch -> inInput.apply(branch.rel(), union.columnsOf(branch)));
      default ->
          asJoin(pairs).filter(join -> !hasKey(join)).stream()
              .flatMap(join -> Stream.of(join, Rels.rejoin(join, join.right(), join.left())))
              .filter(join -> Set.<Term>copyOf(Rels.variables(join.left())).containsAll(partition))
              .filter(join -> pays(join, estimator))
              .map(join -> new FirstPartners(pairs, join, count))
              .limit(1);
    };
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
