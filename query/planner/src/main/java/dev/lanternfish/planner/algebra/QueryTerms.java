package dev.lanternfish.planner.algebra;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** Walks over all the terms of a bound query: its outputs, subqueries and shared queries too. */
public final class QueryTerms {
  private QueryTerms() {}

  /** The query's relation under a node that computes its outputs. */
  public static Rel withOutputs(Query query) {
    return new Rel.Compute(
        query.rel(), query.outputs().stream().map(each -> Assignment.of("output", each)).toList());
  }

  /** Applies a rule to each term of each node. */
  public static Query map(Query query, UnaryOperator<Term> rule) {
    var whole =
        (Rel.Compute)
            SharedQueries.everywhere(
                withOutputs(query), each -> Rels.rewrite(each, node -> Rels.mapTerms(node, rule)));
    return new Query(whole.input(), whole.assignments().stream().map(Assignment::value).toList());
  }

  /** As {@link Term#mapArguments}, where a subquery's part is its value. */
  public static Term mapParts(Term term, UnaryOperator<Term> rule) {
    return term instanceof Term.Subquery inner
        ? new Term.Subquery(inner.kind(), inner.query(), rule.apply(inner.value()))
        : term.mapArguments(rule);
  }

  /** Changes the numbers of random calls, which are a part of their answers' keys. */
  public static Query renumber(Query query, ToIntFunction<Term.ModelAnswer> number) {
    return map(query, term -> renumber(term, number));
  }

  private static Term renumber(Term term, ToIntFunction<Term.ModelAnswer> number) {
    Term inside = mapParts(term, part -> renumber(part, number));
    return term instanceof Term.ModelAnswer call && call.isRandom()
        ? ((Term.ModelAnswer) inside).withOccurrence(number.applyAsInt(call))
        : inside;
  }
}
