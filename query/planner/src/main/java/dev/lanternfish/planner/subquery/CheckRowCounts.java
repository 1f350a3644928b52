package dev.lanternfish.planner.subquery;

import static dev.lanternfish.planner.subquery.CarryNegativeCounts.below;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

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
 * Where a model, a condition or a join may yet spare the subquery, {@link CarryNegativeCounts}
 * tests the rows that are left. Nothing is tested that a LIMIT above may spare.
 */
public final class CheckRowCounts {
  private CheckRowCounts() {}

  /**
   * @param carries whether all of the result is wanted, and the plan may change
   */
  public static Rel apply(Rel rel, boolean carries) {
    return carries ? ofAllRows(rel, List.of()) : whereSureToRun(rel, CheckRowCounts::ofJoin);
  }

  /**
   * Tests a count that needs no outer row inside its own subquery, which runs in any case.
   *
   * @param keepsPlan whether paid answers are found only by the plan that 0.4.0 made
   */
  public static Rel inSubqueries(Rel rel, boolean keepsPlan) {
    return whereSureToRun(rel, keepsPlan ? CheckRowCounts::ofLookUps : CheckRowCounts::ofFirstRow);
  }

  private static boolean readsAllRows(Rel node) {
    return switch (node) {
      case Rel.Compute _, Rel.Sort _, Rel.Aggregate _, Rel.Window _, Rel.SetOperation _ -> true;
      default -> false;
    };
  }

  private static Rel whereSureToRun(Rel rel, UnaryOperator<Rel> rule) {
    return readsAllRows(rel)
        ? Rels.mapInputs(rel, input -> whereSureToRun(input, rule))
        : rule.apply(rel);
  }

  private static Rel ofAllRows(Rel rel, List<Rel> above) {
    if (readsAllRows(rel)) {
      return Rels.mapInputs(rel, input -> ofAllRows(input, below(rel, above)));
    }
    if (rel instanceof Rel.Limit limit) {
      return limit.count() == 0 ? rel : Rels.withInput(rel, ofFirstRows(limit.input(), above));
    }
    Rel early = ofJoin(rel);
    return new CarryNegativeCounts(early == rel ? null : (Rel.Join) early, null)
        .apply(early, above);
  }

  /** Calls stop at a LIMIT even below a sort, so no test may wait for them all. */
  private static Rel ofFirstRows(Rel rel, List<Rel> above) {
    List<Rel> path = below(rel, above);
    return switch (rel) {
      case Rel.Compute compute -> Rels.withInput(rel, ofFirstRows(compute.input(), path));
      case Rel.Aggregate total when total.keys().isEmpty() -> ofAllRows(rel, above);
      case Rel.Sort sort when !Rels.hasCalls(sort) && !sort.orderBy().isEmpty() ->
          Rels.withInput(
              rel,
              new CarryNegativeCounts(null, sort.orderBy().getFirst().value())
                  .apply(sort.input(), path));
      default -> rel;
    };
  }

  /** Follows the inputs that a relation must begin to read, if it is asked for a row. */
  private static Rel ofFirstRow(Rel rel) {
    return switch (rel) {
      case Rel.Filter(Rel.Cutoff _, _) -> ofLookUps(rel);
      case Rel.Filter filter when needsRowsOfLimit(filter) -> ofFirstInput(rel);
      case Rel.Limit limit when limit.count() > 0 -> ofFirstInput(rel);
      case Rel.Compute _, Rel.Sort _, Rel.Aggregate _, Rel.Window _ -> ofFirstInput(rel);
      case Rel.Join join when join.kind() == JoinKind.LEFT ->
          Rels.rejoin(join, ofFirstRow(join.left()), join.right());
      default -> rel;
    };
  }

  private static Rel ofFirstInput(Rel node) {
    return Rels.mapInputs(node, CheckRowCounts::ofFirstRow);
  }

  /** Any other condition may be found false before the limited query begins. */
  private static boolean needsRowsOfLimit(Rel.Filter filter) {
    Rel rows = filter.input();
    while (rows instanceof Rel.Unary node && !(rows instanceof Rel.Cutoff)) {
      rows = node.input();
    }
    Set<Variable> limited = rows instanceof Rel.Cutoff ? Rels.variables(rows) : Set.of();
    return Logic.conjuncts(filter.condition()).stream().allMatch(one -> Terms.uses(one, limited));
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
        OuterCounts.checks(within)
            .distinct()
            .filter(check -> Terms.uses(check, Set.of(count.variable())))
            .map(check -> Terms.substitute(check, Map.of(count.variable(), found.variable())))
            .map(check -> Logic.not(Logic.isNull(check)))
            .toList();
    Rel row = Rels.filter(new Rel.Compute(Rel.ONE_ROW, List.of(found)), tests);
    return new Assignment(
        count.variable(), new Term.Subquery(Term.Subquery.Kind.SCALAR, row, found.variable()));
  }

  private static Rel ofJoin(Rel node) {
    if (!(node instanceof Rel.Join join)
        || Terms.uses(join.condition(), Rels.variables(join.left()))
        || Rels.hasCalls(join.left())
        || Gate.behind(join.right()) != join.right()) {
      return node;
    }
    return OuterCounts.of(join)
        .filter(counts -> counts.guards().isEmpty())
        .map(counts -> Rels.rejoin(join, Rels.filter(join.left(), counts.tests()), join.right()))
        .orElse(join);
  }
}
