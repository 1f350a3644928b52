package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Lazy;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives a variable to a random answer whose error a filter tests. The nodes above then read that
 * very random answer, even if the filtered rows come to be shared.
 *
 * <pre>
 * Compute ai(body)                   Compute sample
 *   Join lateral                       Join lateral
 *     Filter error(ai(body)) IS NULL     Compute sample := ai(body)
 *                                          Filter error(ai(body)) IS NULL
 * </pre>
 */
public final class NameTestedRandomAnswers {
  private final Map<Term, Variable> names = new HashMap<>();

  private NameTestedRandomAnswers() {}

  /** Runs once subqueries are joins. */
  public static Rel apply(Rel rel) {
    return Rels.rewrite(rel, new NameTestedRandomAnswers()::ofNode);
  }

  private Rel ofNode(Rel node) {
    Rel renamed = node;
    if (!names.isEmpty() && node instanceof Rel.Unary unary) {
      Set<Variable> visible = Rels.variables(unary.input());
      renamed = Rels.mapTerms(node, term -> rename(term, visible));
    }
    List<Assignment> named = new ArrayList<>();
    if (renamed instanceof Rel.Filter filter) {
      Logic.conjuncts(filter.condition()).forEach(conjunct -> name(conjunct, named));
    }
    return Rels.compute(renamed, named);
  }

  /** A test that some rows skip gets no name, which would take their random answers too. */
  private void name(Term conjunct, List<Assignment> named) {
    new Lazy(
            Term.ModelError.class::isInstance,
            (error, guard) -> {
              if (guard.isEmpty() && Terms.takesRandomAnswer(error)) {
                for (Term part : List.of(error.arguments().getFirst(), error)) {
                  named.add(Assignment.of("sample", part));
                  names.put(part, named.getLast().variable());
                }
              }
              return error;
            })
        .walk(conjunct, Lazy.Wanted.WHETHER_TRUE);
  }

  private Term rename(Term term, Set<Variable> visible) {
    boolean isCall = term instanceof Term.ModelAnswer || term instanceof Term.ModelError;
    return isCall && names.get(term) instanceof Variable name && visible.contains(name)
        ? name
        : term.mapArguments(argument -> rename(argument, visible));
  }
}
