package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.rewrite.ListedRows;
import java.util.List;
import java.util.Set;

/**
 * Under a LIMIT, runs a lateral recursion for one row of a list after another, so that the LIMIT
 * keeps the first rows. Run for all at once, it would give each row's first round first.
 *
 * <pre>
 * Limit                    Limit
 *   Join lateral             For each row
 *     Values                   Values
 *     Recursion                Recursion
 * </pre>
 *
 * Each round starts a task and builds its joins again, so it does not fire if those could be many.
 * Nor does it where a condition could drop all the rows of a run that never ends.
 */
public record LateralsInTurn(Estimator estimator) {
  private static final double MOST_RUNS = 1000;

  /** So many times the rounds that one run for all rows takes. */
  private static final double MOST_WHOLE_RUNS = 10;

  public Rel apply(Rel rel) {
    return switch (rel) {
      case Rel.Recursive _ -> rel;
      case Rel.Limit limit when !limit.keepsAll() && Rels.free(limit).isEmpty() ->
          Rels.withInput(limit, inTurn(limit.input(), limit.rowsRead(), Logic.TRUE));
      default -> Rels.mapInputs(rel, this::apply);
    };
  }

  /**
   * @param above the conditions between the LIMIT and these rows
   */
  private Rel inTurn(Rel rel, long wanted, Term above) {
    return switch (rel) {
      case Rel.Compute compute -> Rels.withInput(rel, inTurn(compute.input(), wanted, above));
      case Rel.Filter(Rel input, Term condition) ->
          Rels.withInput(rel, inTurn(input, wanted, Logic.and(List.of(above, condition))));
      case Rel.Join join when isOfRecursion(join) && endsSoon(join, wanted, above) ->
          Rels.filter(
              DomainJoin.rowByRow(join.left(), new Decorrelate(estimator).apply(join.right())),
              List.of(join.condition()));
      default -> apply(rel);
    };
  }

  private static boolean isOfRecursion(Rel.Join join) {
    return join.kind() == JoinKind.INNER
        && Rels.isLateral(join)
        && Rels.streamsFromList(join.left())
        && Rels.orderSource(join.right()) instanceof Rel.Recursive
        && !Rels.hasCalls(join)
        && Rels.nodes(join.right()).stream().noneMatch(Rel.Shared.class::isInstance);
  }

  private boolean endsSoon(Rel.Join join, long wanted, Term above) {
    List<Term> conditions = Logic.conjuncts(Logic.and(List.of(above, join.condition())));
    boolean eachRunGivesRows = conditions.isEmpty() && startsWithOneRow(join.right());
    Set<Variable> right = Rels.variables(join.right());
    if (!eachRunGivesRows
        && (ListedRows.hasNoEnd(join.right())
            || !conditions.stream().allMatch(condition -> Terms.uses(condition, right)))) {
      return false;
    }
    // A round gives a row, so a LIMIT that sees all rows bounds the rounds too.
    boolean fewRounds = eachRunGivesRows && wanted <= MOST_RUNS;
    double runs = Math.min(fewRounds ? wanted : Limit.ALL, mostRows(join.left()));
    return (fewRounds || runs <= MOST_WHOLE_RUNS)
        && runs * estimator.largestScan(join.right()) <= Estimator.FEW_PAIRS;
  }

  private static Rel belowComputes(Rel rel) {
    return rel instanceof Rel.Compute compute ? belowComputes(compute.input()) : rel;
  }

  private static boolean startsWithOneRow(Rel rel) {
    return belowComputes(rel) instanceof Rel.Recursive recursive
        && Rels.hasExactlyOneRow(recursive.start().rel());
  }

  /** It is infinite unless the statement spells it out. */
  private static double mostRows(Rel list) {
    return switch (list) {
      case Rel.Rows rows -> rows.rows().size();
      case Rel.Generate(Rel input, List<Rel.Generator> functions, _, _) ->
          mostRows(input)
              * functions.stream().mapToDouble(ListedRows::writtenLength).max().orElse(1);
      case Rel.Unary node -> mostRows(node.input());
      default -> Double.POSITIVE_INFINITY;
    };
  }
}
