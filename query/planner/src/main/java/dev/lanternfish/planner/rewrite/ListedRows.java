package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;

/** Tells rows whose order stems from a sort or a list from those of a table, which have none. */
final class ListedRows {
  /** A longer series may be meant as an endless one. */
  private static final double MOST_SORTED_ROWS = 10_000_000;

  private ListedRows() {}

  /** Whether they have the order of an ORDER BY, which may be that of a WITH query. */
  static boolean areSorted(Rel rel) {
    Rel source = Rels.orderSource(rel);
    return source instanceof Rel.Shared reader
        ? areSorted(reader.query().rel())
        : source instanceof Rel.Sort;
  }

  /** Whether a LIMIT reads a list that ends, and whose rows would not reach it in their order. */
  static boolean needSorting(Rel.Limit limit, Estimator estimator) {
    Rel rows = limit.input();
    while (rows instanceof Rel.Compute compute) {
      rows = compute.input();
    }
    // Calls keep the order of a list only where a count stops them.
    boolean inOrder =
        Rels.streamsFromList(rows)
            && !Rels.anyTerm(rows, Terms::hasSubquery)
            && (limit.count() != Limit.ALL || !Rels.hasCalls(rows));
    return !inOrder
        && !limit.keepsAll()
        && Rels.order(rows).isEmpty()
        && length(rows, estimator) <= MOST_SORTED_ROWS;
  }

  /** About how many rows a sort would wait for. It is infinite unless they are a list's. */
  private static double length(Rel rel, Estimator estimator) {
    return switch (rel) {
      case Rel.Rows rows -> rows.rows().size();
      // Shared rows are all computed in any case.
      case Rel.Shared reader when startsWithList(reader) -> 1;
      case Rel.Generate generate ->
          length(generate.input(), estimator)
              * estimator.of(Rels.withInput(generate, Rel.ONE_ROW)).rows();
      case Rel.Limit limit when startsWithList(limit) ->
          Math.min((double) limit.count(), length(limit.input(), estimator));
      case Rel _ when Rels.hasAtMostOneRow(rel) -> 1;
      case Rel.Join join -> length(join.left(), estimator) * length(join.right(), estimator);
      case Rel.SetOperation _ ->
          Rels.inputs(rel).stream().mapToDouble(input -> length(input, estimator)).sum();
      case Rel.Unary unary when Rels.keepsOrder(unary) || unary instanceof Rel.Window ->
          length(unary.input(), estimator);
      default -> Double.POSITIVE_INFINITY;
    };
  }

  private static boolean startsWithList(Rel rel) {
    return switch (rel) {
      case Rel.Rows _, Rel.Recursive _ -> true;
      case Rel.Shared reader -> startsWithList(reader.query().rel());
      default -> Rels.inputs(rel).stream().limit(1).anyMatch(ListedRows::startsWithList);
    };
  }
}
