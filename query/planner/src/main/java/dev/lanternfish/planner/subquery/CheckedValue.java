package dev.lanternfish.planner.subquery;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A value that holds subqueries, with a test of whether a row can compute it.
 *
 * @param isSound never fails, is never NULL, and is true only where the value raises no error
 * @param value the value in those rows
 */
record CheckedValue(Term isSound, Term value) {
  /** Empty if it calls a model, or if the rows of a subquery could make it fail. */
  static Optional<CheckedValue> of(Term term) {
    if (Terms.hasCalls(term)
        || Terms.isAnchored(term)
        || Terms.anyPart(
            term,
            part ->
                part instanceof Term.Let
                    || (part instanceof Term.Subquery lookUp && !isCheckable(lookUp)))) {
      return Optional.empty();
    }
    List<Term> checks = new ArrayList<>();
    Term value =
        Terms.rewrite(
            term, part -> part instanceof Term.Subquery lookUp ? lenient(lookUp, checks) : part);
    return Optional.of(
        new CheckedValue(
            Logic.choose(Logic.and(checks), succeeds(value), Logic.FALSE), Terms.orNull(value)));
  }

  /** Whether only a second row, or what it computes from outer values alone, can make it fail. */
  private static boolean isCheckable(Term.Subquery lookUp) {
    Rel rows = new Rel.Filter(lookUp.query(), lookUp.value());
    Set<Variable> outer = Terms.variables(lookUp);
    return lookUp.kind() == Term.Subquery.Kind.SCALAR
        && Sharing.canCopy(rows)
        && Rels.nodes(rows).stream()
            .noneMatch(
                node ->
                    node instanceof Rel.Generate
                        || node instanceof Rel.Recursive
                        || node instanceof Rel.Shared)
        && !Rels.anyTerm(
            rows,
            term ->
                Terms.hasSubquery(term)
                    || Terms.isAnchored(term)
                    || !Terms.cannotFail(
                        mapOuterParts(term, outer, part -> Terms.nullOf(part.type()))));
  }

  /**
   * The subquery with NULL for the outer values that fail. Adds the tests of what it would raise.
   */
  private static Term lenient(Term.Subquery lookUp, List<Term> checks) {
    Set<Variable> outer = Terms.variables(lookUp);
    UnaryOperator<Term> soften =
        term ->
            mapOuterParts(
                term,
                outer,
                part -> {
                  checks.add(succeeds(part));
                  return Terms.orNull(part);
                });
    Rel rows = Rels.rewrite(lookUp.query(), node -> Rels.mapTerms(node, soften));
    if (!Rels.hasAtMostOneRow(rows)) {
      Variable count = new Variable("found", SqlType.BIGINT);
      Rel counted =
          new Rel.Aggregate(
              rows,
              List.of(),
              List.of(new Rel.AggregateValue(count, "count", List.of(), false, null, List.of())));
      checks.add(
          Logic.compare(new Term.Subquery(lookUp.kind(), counted, count), "<=", Terms.bigint(1)));
    }
    return new Term.Subquery(lookUp.kind(), rows, soften.apply(lookUp.value()));
  }

  /** Replaces the largest parts that can fail and use no variables but the outer ones. */
  private static Term mapOuterParts(Term term, Set<Variable> outer, UnaryOperator<Term> replace) {
    if (Terms.cannotFail(term)) {
      return term;
    }
    return outer.containsAll(Terms.variables(term))
        ? replace.apply(term)
        : term.mapArguments(part -> mapOuterParts(part, outer, replace));
  }

  private static Term succeeds(Term term) {
    return Logic.not(Logic.isNull(Terms.orNull(Logic.isNull(term))));
  }
}
