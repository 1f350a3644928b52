package dev.lanternfish.planner.subquery;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.Optional;
import java.util.function.Function;

/**
 * Hashes a correlated key that {@link ComputeKeysOutside} must leave behind the conditions that
 * protect it. The outer rows whose key computes without an error need no protection. Only the
 * others run the subquery as it is written, and try every pair.
 *
 * <pre>
 * Subquery                       CASE WHEN a.id + (...) raises no error
 *   Filter b.id = a.id + (...)     THEN Let key := a.id + (...), Subquery: Filter b.id = key
 *                                  ELSE Subquery: Filter b.id = a.id + (...)
 * </pre>
 *
 * It leaves alone small tables, plans whose calls must not be copied, and rows that another
 * subquery, a join or a LIMIT may yet spare their calls and errors.
 *
 * @param smallRows the most rows that are not worth sharing out among the workers
 */
public record HashSoundKeys(Estimator estimator, long smallRows) {
  public Rel apply(Rel plan) {
    if (SharedQueries.relations(plan).stream()
        .anyMatch(rel -> Rels.anyTerm(rel, HashSoundKeys::isTiedToItsPlan))) {
      return plan;
    }
    return whereAllRowsAreWanted(plan);
  }

  private Rel whereAllRowsAreWanted(Rel rel) {
    Rel node =
        switch (rel) {
          case Rel.Compute _, Rel.Sort _, Rel.Aggregate _, Rel.Window _, Rel.SetOperation _ ->
              Rels.mapInputs(rel, this::whereAllRowsAreWanted);
          default -> rel;
        };
    return node instanceof Rel.Unary && Rels.subqueries(node).size() == 1
        ? Rels.mapTerms(node, term -> ofTerm(term, node))
        : node;
  }

  private static boolean isTiedToItsPlan(Term term) {
    return switch (term) {
      case Term.ModelAnswer call
          when !call.model().reuseAnswers() || call.agreement() != null || call.recall() != null ->
          true;
      case Term.Subquery(_, Rel query, Term value) ->
          isTiedToItsPlan(value) || Rels.anyTerm(query, HashSoundKeys::isTiedToItsPlan);
      default -> term.arguments().stream().anyMatch(HashSoundKeys::isTiedToItsPlan);
    };
  }

  private Term ofTerm(Term term, Rel owner) {
    if (!(term instanceof Term.Subquery(var kind, Rel query, Term value))) {
      return Terms.hasSubquery(term) ? term.mapArguments(part -> ofTerm(part, owner)) : term;
    }
    return split(query, rows -> new Term.Subquery(kind, rows, value))
        .filter(_ -> !Rels.draws(owner))
        .filter(
            _ ->
                estimator.largestScan(owner) * estimator.largestScan(query)
                    > (double) smallRows * smallRows)
        .orElse(term);
  }

  /**
   * @param subquery gives the whole subquery, with other rows in the place of these
   */
  private static Optional<Term> split(Rel rows, Function<Rel, Term> subquery) {
    if (rows instanceof Rel.Filter filter && Terms.hasSubquery(filter.condition())) {
      return CorrelatedKey.of(filter)
          .flatMap(
              key -> CheckedValue.of(key.value()).map(checked -> split(key, checked, subquery)));
    }
    return rows instanceof Rel.Unary node
        ? split(node.input(), input -> subquery.apply(Rels.withInput(node, input)))
        : Optional.empty();
  }

  private static Term split(CorrelatedKey key, CheckedValue checked, Function<Rel, Term> subquery) {
    Variable sound = new Variable("sound", SqlType.BOOLEAN);
    Variable value = new Variable("key", key.value().type());
    Term hashed = subquery.apply(key.filterOn(value));
    Term paired = subquery.apply(key.filterOn(Logic.when(Logic.not(sound), key.value())));
    return new Term.Let(
        sound,
        checked.isSound(),
        new Term.Let(
            value, Logic.when(sound, checked.value()), Logic.choose(sound, hashed, paired)));
  }
}
