package dev.lanternfish.planner.refresh;

import com.google.common.collect.Lists;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.QueryTerms;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.keys.Derivations;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that can tell one random call of a view's bound query from another, in any later query. */
public final class RandomCalls {
  /** A term, and the relations whose rows it is computed for, with those terms beside it. */
  private record Place(List<Rel> rows, Term term, List<Term> beside) {}

  private final Query query;
  private final Derivations derivations;

  public RandomCalls(Query query) {
    this.query = query;
    derivations = new Derivations(QueryTerms.withOutputs(query));
  }

  /** A hash of its arguments, whichever columns they read. */
  public String formOf(Term.ModelAnswer call) {
    return derivations.formOf(call);
  }

  /** The stored columns that its arguments read. */
  public List<String> inputsOf(Term.ModelAnswer call) {
    return derivations.inputsOf(call.arguments()).stream()
        .map(Derivations.Input::id)
        .distinct()
        .toList();
  }

  /** The positions of the columns that its answer reaches, through any expression. */
  public List<Integer> columnsReachedBy(Term.ModelAnswer call) {
    return IntStream.range(0, query.outputs().size())
        .filter(
            column ->
                derivations.partsOf(List.of(query.outputs().get(column))).stream()
                    .anyMatch(isDraw(call)))
        .boxed()
        .toList();
  }

  /** A hash of the rows that it is asked about. */
  public String rowsOf(Term.ModelAnswer call) {
    return Derivations.hash(
        placesOf(call).map(place -> Lists.transform(place.rows, derivations::ofRows)).toList());
  }

  /** A hash of the expressions and conditions that it stands in. */
  public String usesOf(Term.ModelAnswer call) {
    return Derivations.hash(
        placesOf(call).map(place -> derivations.of(place.term)).sorted().toList());
  }

  /** Hashes of the other columns of its select list, which tell a union's branches apart. */
  public List<String> besideOf(Term.ModelAnswer call) {
    return placesOf(call)
        .flatMap(place -> place.beside.stream())
        .filter(term -> !Terms.takesRandomAnswer(term))
        .map(derivations::of)
        .distinct()
        .toList();
  }

  private Stream<Place> placesOf(Term.ModelAnswer call) {
    return derivations.nodes().stream()
        .flatMap(RandomCalls::placesIn)
        .filter(place -> Terms.anyPart(place.term, isDraw(call)));
  }

  private static Stream<Place> placesIn(Rel node) {
    Stream<Place> own =
        node instanceof Rel.SetOperation set
            ? set.branches().stream()
                .flatMap(branch -> placesIn(List.of(branch.rel()), branch.outputs()))
            : placesIn(Rels.inputs(node), Rels.terms(node));
    return Stream.concat(
        own,
        Rels.subqueries(node).stream()
            .map(inner -> new Place(List.of(inner.query()), inner.value(), List.of())));
  }

  private static Stream<Place> placesIn(List<Rel> rows, List<Term> terms) {
    return terms.stream()
        .flatMap(term -> Logic.conjuncts(term).stream())
        .map(term -> new Place(rows, term, terms));
  }

  static Predicate<Term> isDraw(Term.ModelAnswer call) {
    return term ->
        term instanceof Term.ModelAnswer other && other.occurrence() == call.occurrence();
  }
}
