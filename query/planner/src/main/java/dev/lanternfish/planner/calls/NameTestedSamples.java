package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives a variable to a sample whose error a filter tests. The nodes above then read that very
 * sample, even if the filtered rows come to be shared.
 *
 * <pre>
 * Compute ai(body)                   Compute sample
 *   Join lateral                       Join lateral
 *     Filter error(ai(body)) IS NULL     Compute sample := ai(body)
 *                                          Filter error(ai(body)) IS NULL
 * </pre>
 */
public final class NameTestedSamples {
  private final Map<Term, Variable> names = new HashMap<>();

  private NameTestedSamples() {}

  /** Runs once subqueries are joins. */
  public static Rel apply(Rel rel) {
    return Rels.rewrite(rel, new NameTestedSamples()::ofNode);
  }

  private Rel ofNode(Rel node) {
    Rel renamed = node;
    if (!names.isEmpty() && node instanceof Rel.Unary unary) {
      Set<Variable> visible = Rels.variables(unary.input());
      renamed = Rels.mapTerms(node, term -> rename(term, visible));
    }
    List<Assignment> named = new ArrayList<>();
    if (renamed instanceof Rel.Filter filter) {
      name(filter.condition(), named);
    }
    return Rels.compute(renamed, named);
  }

  private void name(Term term, List<Assignment> named) {
    if (term instanceof Term.ModelError(Term call) && Terms.takesSample(call)) {
      for (Term part : List.of(call, term)) {
        named.add(Assignment.of("sample", part));
        names.put(part, named.getLast().variable());
      }
    }
    term.arguments().forEach(argument -> name(argument, named));
  }

  private Term rename(Term term, Set<Variable> visible) {
    boolean isCall = term instanceof Term.ModelAnswer || term instanceof Term.ModelError;
    return isCall && names.get(term) instanceof Variable name && visible.contains(name)
        ? name
        : term.mapArguments(argument -> rename(argument, visible));
  }
}
