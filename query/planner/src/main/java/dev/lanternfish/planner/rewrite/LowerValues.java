package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Moves model calls, subqueries and outer variables out of a VALUES list. The rows get a number,
 * and a CASE above picks the term by that number, so other rules need not know about VALUES.
 */
public final class LowerValues {
  private LowerValues() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Rows rows
                    && !Rels.terms(rows).stream().allMatch(LowerValues::isPlain)
                ? lower(rows)
                : node);
  }

  private static boolean isPlain(Term term) {
    return !Terms.anyPart(
        term,
        part ->
            part instanceof Variable
                || part instanceof Term.ModelAnswer
                || part instanceof Term.Subquery);
  }

  private static Rel lower(Rel.Rows rows) {
    Variable number = new Variable("row", SqlType.BIGINT);
    List<Assignment> columns = new ArrayList<>();
    for (int column = 0; column < rows.variables().size(); column++) {
      columns.add(
          new Assignment(
              rows.variables().get(column),
              pick(rows.rows(), column, number, 0, rows.rows().size())));
    }
    List<List<Term>> numbers =
        IntStream.range(0, rows.rows().size()).mapToObj(row -> List.of(Terms.bigint(row))).toList();
    return new Rel.Compute(
        numbers.size() == 1 ? Rel.ONE_ROW : new Rel.Rows(List.of(number), numbers), columns);
  }

  /** Halving keeps each call's guard short. */
  private static Term pick(List<List<Term>> rows, int column, Variable number, int from, int to) {
    if (to - from == 1) {
      return rows.get(from).get(column);
    }
    int middle = (from + to) / 2;
    return Logic.choose(
        Logic.compare(number, "<", Terms.bigint(middle)),
        pick(rows, column, number, from, middle),
        pick(rows, column, number, middle, to));
  }
}
