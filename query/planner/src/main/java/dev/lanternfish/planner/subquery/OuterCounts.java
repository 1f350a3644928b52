package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The LIMIT and OFFSET that a join's right side takes from its left.
 *
 * @param checks each is {@code CASE WHEN count < 0 THEN raise_error(...) ELSE ... END}
 * @param guards what a left row must meet for the limited query to run
 */
record OuterCounts(List<Term> checks, List<Term> guards) {
  static Optional<OuterCounts> of(Rel.Join join) {
    List<Term> conditions = new ArrayList<>(List.of(join.condition()));
    Rel node = Gate.behind(join.right());
    while (node instanceof Rel.Unary unary && !(unary.input() instanceof Rel.Cutoff)) {
      if (node instanceof Rel.Limit limit && limit.count() == 0) {
        return Optional.empty();
      }
      if (node instanceof Rel.Filter filter) {
        conditions.add(filter.condition());
      }
      node = Gate.behind(unary.input());
    }
    if (!(node instanceof Rel.Filter(Rel.Cutoff(Rel.Compute counts, _, _, _), Term within))) {
      return Optional.empty();
    }
    // A condition above the LIMIT goes down as far as the window that numbers the rows.
    for (; !(node instanceof Rel.Window || Rels.inputs(node).isEmpty()); node = first(node)) {
      if (node instanceof Rel.Filter filter) {
        conditions.add(filter.condition());
      }
    }
    Set<Variable> outer = Rels.variables(join.left());
    List<Term> checks =
        checks(within)
            .distinct()
            .map(check -> Terms.substitute(check, Terms.definitions(counts.assignments())))
            .filter(check -> Terms.uses(check, outer) && !Terms.hasCalls(check))
            .filter(check -> outer.containsAll(Terms.variables(check)))
            .toList();
    List<Term> guards =
        Logic.conjuncts(Logic.and(conditions)).stream()
            .filter(one -> outer.containsAll(Terms.variables(one)) && !isOfCount(one))
            .toList();
    return checks.isEmpty() ? Optional.empty() : Optional.of(new OuterCounts(checks, guards));
  }

  private static boolean isOfCount(Term condition) {
    return !Terms.isVolatile(condition) && Terms.isAnchored(condition);
  }

  private static Rel first(Rel node) {
    return Rels.inputs(node).getFirst();
  }

  boolean runsOnlyIf(Term condition) {
    return guards.containsAll(Logic.conjuncts(Logic.isTrue(condition)));
  }

  /** They are true, or raise the error. */
  List<Term> tests() {
    return checks.stream().map(check -> Logic.not(Logic.isNull(check))).toList();
  }

  /** Whether a row runs the query with a negative count. No other row evaluates the guards. */
  Term isNegative() {
    Term negative =
        Logic.or(checks.stream().map(check -> Terms.orNull(check.arguments().getFirst())).toList());
    return Logic.choose(negative, Logic.isTrue(Logic.and(guards)), Logic.FALSE);
  }

  /** The smallest parts of a condition that decide whether to raise an error. */
  static Stream<Term> checks(Term term) {
    if (!Terms.isAnchored(term)) {
      return Stream.empty();
    }
    return term.arguments().stream()
            .anyMatch(part -> Terms.isAnchored(part) && Terms.variables(part).isEmpty())
        ? Stream.of(term)
        : term.arguments().stream().flatMap(OuterCounts::checks);
  }
}
