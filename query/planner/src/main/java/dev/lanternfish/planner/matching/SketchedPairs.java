package dev.lanternfish.planner.matching;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The pairs of a {@link ModelJoin} that pass its plain conditions, each with its likeness.
 *
 * @param leftRow tells the left rows apart
 */
record SketchedPairs(Rel left, Rel right, Term plain, Variable leftRow, Assignment likeness) {
  Rel all() {
    return new Rel.Compute(new Rel.Join(JoinKind.INNER, left, right, plain), List.of(likeness));
  }

  /** Of a row's partners. */
  List<Ordering> order() {
    return List.of(new Ordering(likeness.variable(), true, false));
  }

  /**
   * Partners with equal texts have one rank. It sorts all the pairs, so it is for a sample of rows.
   */
  Rel ranked(Variable rank) {
    return new Rel.Window(
        all(),
        List.of(leftRow),
        order(),
        List.of(new Rel.WindowValue(rank, "rank", List.of(), null, Rel.Frame.DEFAULT)));
  }

  /**
   * Those whose rank is at most the depth. It goes over the pairs twice, and so need not keep or
   * move them.
   *
   * <pre>
   * Join on plain AND likeness &gt;= floor
   *   Join on row
   *     left
   *     Aggregate floor := nth_largest(likeness, depth) by row
   *       Join on plain, of left and right
   *   right
   * </pre>
   */
  Rel downTo(long depth) {
    Rel rows = Sharing.read(left);
    Rel partners = Sharing.read(right);
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel firstPass = Rels.copy(between(rows, partners), renamed);
    Assignment row = Assignment.of("row", Terms.substitute(leftRow, renamed));
    Variable floor = new Variable("floor", SqlType.DOUBLE);
    List<Term> arguments =
        List.of(Terms.substitute(likeness.variable(), renamed), Terms.bigint(depth));
    Rel floors =
        new Rel.Aggregate(
            firstPass,
            List.of(row),
            List.of(
                new Rel.AggregateValue(floor, "nth_largest", arguments, false, null, List.of())));
    Rel withFloors =
        new Rel.Join(JoinKind.INNER, rows, floors, Logic.compare(leftRow, "=", row.variable()));
    return new Rel.Filter(
        between(withFloors, partners), Logic.compare(likeness.variable(), ">=", floor));
  }

  private Rel between(Rel rows, Rel partners) {
    return new SketchedPairs(rows, partners, plain, leftRow, likeness).all();
  }
}
