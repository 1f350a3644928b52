package dev.lanternfish.planner.calls;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes {@code LEFT JOIN r ... WHERE r.x IS NULL} with an anti-join, if a model decides what
 * matches. Then a row's first match settles it, and a LIMIT can stop the calls. The left join
 * remains for the rows of r whose x is NULL, of which there are seldom any.
 *
 * <pre>
 * Filter x IS NULL           Join anti on padded AND ai(body)
 *   Join left on ai(body)      Join left on ai(body)
 *     tickets                    tickets
 *     r                          r where x IS NULL
 *                              r where x IS NOT NULL
 * </pre>
 */
public final class UnmatchedToAnti {
  private UnmatchedToAnti() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Filter(Rel.Join join, Term condition) && asksWhatMatches(join)
                ? rewrite(join, Logic.conjuncts(condition))
                : node);
  }

  private static boolean asksWhatMatches(Rel.Join join) {
    return join.kind() == JoinKind.LEFT
        && Rels.asksAboutPartners(join)
        && !Rels.anyTerm(join, Terms::isAnchored)
        && Rels.nodes(join.right()).stream().allMatch(UnmatchedToAnti::letsCallsWait);
  }

  private static boolean letsCallsWait(Rel node) {
    return switch (node) {
      case Rel.Scan _, Rel.Rows _, Rel.Shared _, Rel.Filter _, Rel.Compute _ -> true;
      case Rel.Join join -> join.kind() == JoinKind.INNER;
      default -> false;
    };
  }

  private static Rel rewrite(Rel.Join join, List<Term> conjuncts) {
    Rel rows =
        conjuncts.stream()
            .filter(conjunct -> testsColumnForNull(conjunct, join.right()))
            .findFirst()
            .map(isNull -> unmatched(join, isNull))
            .orElse(join);
    return Rels.filter(rows, conjuncts);
  }

  private static boolean testsColumnForNull(Term conjunct, Rel rel) {
    return Logic.is(conjunct, Expr.Form.IS_NULL)
        && conjunct.arguments().getFirst() instanceof Variable column
        && Rels.variables(rel).contains(column)
        && !Rels.answers(rel).contains(column);
  }

  private static Rel unmatched(Rel.Join join, Term isNull) {
    Assignment present = Assignment.of("present", Logic.TRUE);
    Rel nulls = new Rel.Compute(new Rel.Filter(join.right(), isNull), List.of(present));
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel others = Rels.copy(new Rel.Filter(join.right(), Logic.not(isNull)), renamed);
    return new Rel.Join(
        JoinKind.ANTI,
        Rels.rejoin(join, join.left(), nulls),
        others,
        Logic.and(
            List.of(
                Logic.isNull(present.variable()), Terms.substitute(join.condition(), renamed))));
  }
}
