package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.InlineAliases;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes a call in {@code ai_error} the first random answer that is like it, under whatever names
 * the two read their columns. It runs once subqueries are joins.
 */
public final class MatchTestedRandomAnswers {
  private MatchTestedRandomAnswers() {}

  public static Rel apply(Rel rel) {
    if (!Rels.anyTerm(rel, term -> Terms.anyPart(term, MatchTestedRandomAnswers::isTested))) {
      return rel;
    }
    Rel plain = InlineAliases.apply(rel);
    Map<Term, Integer> firsts = new HashMap<>();
    Rels.nodes(plain).forEach(node -> Rels.terms(node).forEach(term -> note(term, firsts)));
    return Rels.rewrite(plain, node -> Rels.mapTerms(node, term -> match(term, firsts)));
  }

  private static boolean isTested(Term term) {
    return term instanceof Term.ModelAnswer call
        && call.occurrence() == Term.ModelAnswer.FIRST_ALIKE;
  }

  private static void note(Term term, Map<Term, Integer> firsts) {
    if (term instanceof Term.ModelAnswer call && call.occurrence() > 0) {
      firsts.merge(call.withOccurrence(Term.ModelAnswer.FIRST_ALIKE), call.occurrence(), Math::min);
    }
    term.arguments().forEach(argument -> note(argument, firsts));
  }

  private static Term match(Term term, Map<Term, Integer> firsts) {
    return Terms.rewrite(
        term,
        part ->
            part instanceof Term.ModelAnswer call && firsts.get(call) instanceof Integer first
                ? call.withOccurrence(first)
                : part);
  }
}
