package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A numbering of the rows that a model accepts, of which a filter keeps only the first, up to a
 * count that is no constant. The calls can stop at that count once it is a key of the partition.
 *
 * <pre>
 * Filter number &lt;= n            Filter number &lt;= count
 *   Join that looks up n          Window number by count
 *     Window number                 Compute count := n
 *       Filter ai(body)               Join that looks up n
 *                                       Filter ai(body)
 * </pre>
 *
 * @param numbered the window, under the nodes that compute what the count is made of
 * @param count at least 1, so that a row is left to raise the filter's errors
 */
record CountedWindow(Rel numbered, Rel.Window window, Variable number, Assignment count) {
  static Optional<CountedWindow> of(Rel.Filter filter) {
    Rel below = filter.input();
    while (below instanceof Rel.Compute || below instanceof Rel.Join) {
      below = Rels.inputs(below).getFirst();
    }
    if (!(below instanceof Rel.Window window)
        || RowNumbers.highestKept(window, filter.condition()) != Limit.ALL
        || !Rels.hasCalls(PruneUnused.apply(window.input(), List.of()))) {
      return Optional.empty();
    }
    // No row's rank is above its number.
    Variable lowest =
        window.calls().stream()
            .filter(call -> call.function().equals("rank"))
            .findFirst()
            .orElse(window.calls().getFirst())
            .variable();
    return RowNumbers.bounds(window, filter.condition())
        .map(bound -> Assignment.of("count", atLeastOne(bound)))
        .map(count -> new CountedWindow(filter.input(), window, lowest, count))
        .filter(CountedWindow::hasOneCount)
        .findFirst();
  }

  private static Term atLeastOne(Term bound) {
    return new Term.Call(
        "greatest", List.of(bound, new Term.Literal(bound.type(), 1L)), bound.type());
  }

  private boolean hasOneCount() {
    Rel counts = counts();
    return Rels.hasExactlyOneRow(counts)
        && !Rels.draws(counts)
        && Collections.disjoint(Rels.free(counts), Rels.variables(window));
  }

  /** One row, with the count. */
  Rel counts() {
    return countedFor(Rel.ONE_ROW);
  }

  /** The numbered rows, up to the count. */
  Rel withCountFirst() {
    return upTo(count.variable(), countedFor(window.input()));
  }

  /** The numbered rows, up to the largest of some counts. */
  Rel upToLargest(Rel counts, Variable each) {
    Variable largest = each.fresh();
    Rel one =
        new Rel.Aggregate(
            counts,
            List.of(),
            List.of(new Rel.AggregateValue(largest, "max", List.of(each), false, null, List.of())));
    Term any = Logic.not(Logic.isNull(largest));
    return onto(numbered, upTo(largest, new Rel.Join(JoinKind.INNER, window.input(), one, any)));
  }

  private Rel countedFor(Rel rows) {
    return new Rel.Compute(onto(numbered, rows), List.of(count));
  }

  private Rel upTo(Variable last, Rel rows) {
    List<Term> keys = Stream.concat(window.partitionBy().stream(), Stream.of(last)).toList();
    return new Rel.Filter(
        new Rel.Window(rows, keys, window.orderBy(), window.calls()),
        Logic.compare(number, "<=", last));
  }

  /** The nodes above the window, on other rows. */
  private static Rel onto(Rel node, Rel rows) {
    return switch (node) {
      case Rel.Compute compute -> Rels.withInput(compute, onto(compute.input(), rows));
      case Rel.Join join -> Rels.rejoin(join, onto(join.left(), rows), join.right());
      default -> rows;
    };
  }
}
