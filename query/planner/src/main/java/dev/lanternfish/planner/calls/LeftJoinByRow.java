package dev.lanternfish.planner.calls;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.CostlyConditions;
import dev.lanternfish.planner.algebra.Deferred;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Writes a LEFT JOIN with a model in its condition so that a LIMIT can pace it. It joins on the
 * other conditions, asks about the pairs, and keeps a left row's pairs that pass, or else pads one.
 *
 * <pre>
 * Join left on ticket = id AND ai(body)    Filter passes OR (NOT any_passes AND pair = 1)
 *   tickets                                  Window pair, any_passes by ticket row
 *   notes                                      Compute passes := ai(body)
 *                                                Join left on ticket = id
 *                                                  Number the rows of tickets
 *                                                  notes
 * </pre>
 */
final class LeftJoinByRow {
  private LeftJoinByRow() {}

  /** A left row's own model predicates are asked first, since they take one call. */
  static Deferred apply(Rel.Join join, Deferred left, List<Variable> linking) {
    CostlyConditions conditions = CostlyConditions.of(join.condition());
    Map<Variable, Variable> renamed = new HashMap<>();
    Assignment present = Assignment.of("present", Logic.TRUE);
    Rel right = new Rel.Compute(Rels.copy(join.right(), renamed), List.of(present));
    Rel rows = new Rel.Numbered(join.left(), new Variable("row", SqlType.BYTEA));
    Rel pairs =
        new Rel.Join(
            JoinKind.LEFT, rows, right, Terms.substitute(Logic.and(conditions.cheap()), renamed));

    Term test = Logic.when(present.variable(), Logic.and(conditions.costly()));
    Assignment passes = Assignment.of("passes", Logic.isTrue(Terms.substitute(test, renamed)));
    Rel tested = new Rel.Compute(Rels.filter(pairs, left.predicates()), List.of(passes));

    List<Term> leftRow =
        Stream.<Term>concat(linking.stream(), Rels.variables(rows).stream()).distinct().toList();
    Variable number = new Variable("pair", SqlType.BIGINT);
    Variable anyPasses = new Variable("any_passes", SqlType.BOOLEAN);
    Rel.Window numbered = RowNumbers.add(tested, leftRow, List.of(), number);
    List<Rel.WindowValue> calls = new ArrayList<>(numbered.calls());
    calls.add(
        new Rel.WindowValue(
            anyPasses, "bool_or", List.of(passes.variable()), null, Rel.Frame.DEFAULT));
    Term padded =
        Logic.and(List.of(Logic.not(anyPasses), Logic.compare(number, "=", Terms.bigint(1))));
    Rel kept =
        new Rel.Filter(
            new Rel.Window(tested, leftRow, List.of(), calls),
            Logic.or(List.of(passes.variable(), padded)));

    List<Assignment> partner =
        Rels.variables(join.right()).stream()
            .map(
                variable ->
                    new Assignment(
                        variable,
                        Logic.when(passes.variable(), Terms.substitute(variable, renamed))))
            .toList();
    return new Deferred(Rels.compute(kept, partner), left.values(), List.of());
  }
}
