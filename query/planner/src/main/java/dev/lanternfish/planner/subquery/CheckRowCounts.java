package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Tests the LIMIT and OFFSET of a correlated subquery on the outer rows, so that a negative one
 * fails even where the subquery has no row.
 *
 * <pre>
 * Join lateral                   Join lateral
 *   customers                      Filter checked(n) IS NOT NULL
 *   Filter number &lt;= checked(n)      customers
 *     ...                          Filter number &lt;= checked(n)
 * </pre>
 *
 * It leaves alone outer rows that a model, a condition or a LIMIT may yet spare the subquery.
 */
public final class CheckRowCounts {
  private CheckRowCounts() {}

  public static Rel apply(Rel rel) {
    return whereSureToRun(
        rel, node -> node instanceof Rel.Join join && !maySpare(join) ? ofJoin(join) : node);
  }

  /** Tests a count that needs no outer row inside its own subquery, which runs in any case. */
  public static Rel inSubqueries(Rel rel) {
    return whereSureToRun(rel, CheckRowCounts::ofLookUps);
  }

  private static Rel whereSureToRun(Rel rel, UnaryOperator<Rel> rule) {
    return switch (rel) {
      case Rel.Compute _, Rel.Sort _, Rel.Aggregate _, Rel.Window _, Rel.SetOperation _ ->
          Rels.mapInputs(rel, input -> whereSureToRun(input, rule));
      default -> rule.apply(rel);
    };
  }

  private static Rel ofLookUps(Rel node) {
    if (!(node instanceof Rel.Filter(Rel.Cutoff cutoff, Term within))
        || !(cutoff.input() instanceof Rel.Compute counts)) {
      return node;
    }
    List<Assignment> tested =
        counts.assignments().stream().map(count -> tested(count, within)).toList();
    return Rels.withInput(node, Rels.withInput(cutoff, new Rel.Compute(counts.input(), tested)));
  }

  private static Assignment tested(Assignment count, Term within) {
    if (!Terms.hasSubquery(count.value()) || Terms.hasCalls(count.value())) {
      return count;
    }
    Assignment found = Assignment.of(count.variable().name(), count.value());
    List<Term> tests =
        checks(within)
            .distinct()
            .filter(check -> Terms.uses(check, Set.of(count.variable())))
            .map(check -> Terms.substitute(check, Map.of(count.variable(), found.variable())))
            .map(check -> Logic.not(Logic.isNull(check)))
            .toList();
    Rel row = Rels.filter(new Rel.Compute(Rel.ONE_ROW, List.of(found)), tests);
    return new Assignment(
        count.variable(), new Term.Subquery(Term.Subquery.Kind.SCALAR, row, found.variable()));
  }

  /** Whether a LIMIT 0 or a condition on the outer row may keep the limited query from running. */
  private static boolean maySpare(Rel.Join join) {
    Set<Variable> outer = Rels.variables(join.left());
    List<Term> conditions = new ArrayList<>(List.of(join.condition()));
    boolean limited = false;
    // A condition above the LIMIT goes down as far as the window that numbers the rows.
    for (Rel node = join.right();
        node instanceof Rel.Unary unary && !(limited && node instanceof Rel.Window);
        node = unary.input()) {
      if (node instanceof Rel.Limit limit && limit.count() == 0) {
        return true;
      }
      if (node instanceof Rel.Filter filter) {
        conditions.add(filter.condition());
      }
      limited |= node instanceof Rel.Cutoff;
    }
    return Logic.conjuncts(Logic.and(conditions)).stream()
        .filter(one -> outer.containsAll(Terms.variables(one)))
        .anyMatch(one -> Terms.isVolatile(one) || !Terms.isAnchored(one));
  }

  private static Rel ofJoin(Rel.Join join) {
    Rel node = join.right();
    while (node instanceof Rel.Unary unary && !(unary.input() instanceof Rel.Cutoff)) {
      node = unary.input();
    }
    if (!(node instanceof Rel.Filter(Rel.Cutoff(Rel.Compute counts, _, _, _), Term within))) {
      return join;
    }
    Set<Variable> outer = Rels.variables(join.left());
    if (Terms.uses(join.condition(), outer) || Rels.hasCalls(join.left())) {
      return join;
    }
    List<Term> tests =
        checks(within)
            .distinct()
            .map(check -> Terms.substitute(check, Terms.definitions(counts.assignments())))
            .filter(check -> Terms.uses(check, outer) && !Terms.hasCalls(check))
            .filter(check -> outer.containsAll(Terms.variables(check)))
            .map(check -> Logic.not(Logic.isNull(check)))
            .toList();
    return tests.isEmpty()
        ? join
        : Rels.rejoin(join, Rels.filter(join.left(), tests), join.right());
  }

  /** The smallest parts of a condition that decide whether to raise an error. */
  private static Stream<Term> checks(Term term) {
    if (!Terms.isAnchored(term)) {
      return Stream.empty();
    }
    return term.arguments().stream()
            .anyMatch(part -> Terms.isAnchored(part) && Terms.variables(part).isEmpty())
        ? Stream.of(term)
        : term.arguments().stream().flatMap(CheckRowCounts::checks);
  }
}
