package dev.lanternfish.planner.matching;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.MissedRows;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.estimate.EstimateSite;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Allows a filter to miss pairs only where the result is then that of fewer pairs. Elsewhere, as
 * under NOT EXISTS, a missed pair would make a row that the exact query does not have.
 */
public final class RecallPlacement {
  private final Term.ModelAnswer call;

  private final MissedRows missed = new MissedRows();

  private RecallPlacement(Term.ModelAnswer call) {
    this.call = call;
  }

  /**
   * Fails with 0A000 unless a normalized plan has at most one {@code recall}, and in such a place.
   */
  public static Rel check(Rel rel) {
    Optional<Term.ModelAnswer> call = find(rel);
    if (call.isPresent() && uses(rel, Term.ModelAnswer::mayMissPairs).size() > 1) {
      throw SqlException.unsupported("more than one use of recall in a statement");
    }
    // Its interval would not allow for the missed pairs.
    if (call.isPresent() && EstimateSite.next(rel).isPresent()) {
      throw SqlException.unsupported("recall in a statement with an estimate");
    }
    if (call.isPresent() && !allows(rel, call.get())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "recall is supported only in the condition of an inner join or of WHERE EXISTS, and not where a missed pair"
              + " would make a false row, as under NOT, an outer join, EXCEPT or a test of an aggregate");
    }
    return rel;
  }

  /** The call that may miss pairs, if a plan has one. */
  public static Optional<Term.ModelAnswer> find(Rel rel) {
    return uses(rel, Term.ModelAnswer::mayMissPairs).stream().findFirst();
  }

  public static boolean allows(Rel normalized, Term.ModelAnswer call) {
    return isUsedOnce(normalized, call)
        && new RecallPlacement(call).onlyLosesRows(normalized, false);
  }

  public static boolean isUsedOnce(Rel rel, Term.ModelAnswer call) {
    return uses(rel, other -> other.written() == call.written()).size() == 1;
  }

  /** Whether the call stands in a correlated subquery, so that its recall counts the outer rows. */
  public static boolean countsRows(Rel normalized, Term.ModelAnswer call) {
    return Rels.allNodes(normalized).stream()
        .flatMap(node -> Rels.subqueries(node).stream())
        .anyMatch(
            subquery ->
                !Rels.free(subquery.query()).isEmpty() && isUsedOnce(subquery.query(), call));
  }

  private static List<Term.ModelAnswer> uses(Rel rel, Predicate<Term.ModelAnswer> test) {
    List<Term.ModelAnswer> found = new ArrayList<>();
    for (Rel relation : SharedQueries.relations(rel)) {
      Rels.allNodes(relation)
          .forEach(node -> Rels.terms(node).forEach(term -> collect(term, test, found)));
    }
    return found;
  }

  private static void collect(
      Term term, Predicate<Term.ModelAnswer> test, List<Term.ModelAnswer> found) {
    if (term instanceof Term.ModelAnswer call && test.test(call)) {
      found.add(call);
    } else if (term instanceof Term.Subquery subquery) {
      collect(subquery.value(), test, found);
    }
    term.arguments().forEach(argument -> collect(argument, test, found));
  }

  /** Of a node that has the call in or below it. */
  private boolean onlyLosesRows(Rel node, boolean inSubquery) {
    boolean correlated = !Rels.free(node).isEmpty();
    if (correlated && !inSubquery) {
      return false;
    }
    for (Rel input : Rels.inputs(node)) {
      if (isUsedOnce(input, call)) {
        return onlyLosesRows(input, inSubquery) && passesOn(node, input, correlated);
      }
    }
    if (!(node instanceof Rel.Filter
        || (node instanceof Rel.Join join && join.kind() == JoinKind.INNER))) {
      return false;
    }
    if (ModelJoin.filters(node).stream().anyMatch(other -> other.written() == call.written())) {
      return correlated || SharedQueries.nodes(node).stream().anyMatch(Rel.Join.class::isInstance);
    }
    return !inSubquery
        && Logic.conjuncts(Rels.terms(node).getFirst()).stream()
            .anyMatch(
                conjunct ->
                    conjunct instanceof Term.Subquery exists
                        && exists.kind() == Term.Subquery.Kind.ANY
                        && isUsedOnce(exists.query(), call)
                        && onlyLosesRows(exists.query(), true)
                        && !missed.usesTotals(exists.value()));
  }

  /** In a subquery for each row, only the nodes of a plain EXISTS do. */
  private boolean passesOn(Rel node, Rel input, boolean correlated) {
    return missed.passesOn(node, input)
        && switch (node) {
          case Rel.Aggregate _, Rel.Expand _, Rel.Window _, Rel.SetOperation _, Rel.Limit _ ->
              !correlated;
          default -> true;
        };
  }
}
