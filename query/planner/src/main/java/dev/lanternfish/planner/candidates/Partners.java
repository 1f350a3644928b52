package dev.lanternfish.planner.candidates;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Some candidates, numbered within each group so that a {@link Lookup} can fetch them one by one.
 *
 * @param keys of the groups. Their left terms are about the row that looks.
 * @param place each row's number in its group, from 1
 */
record Partners(Candidates rows, List<Equality> keys, Variable place) {
  static final Term NONE = Terms.bigint(0);
  static final Term ONE = Terms.bigint(1);

  /**
   * Places the rows in an order.
   *
   * @param tried the terms that their trials compute. Ties are broken by the columns that those
   *     use, so that every run asks about the same rows.
   */
  static Partners ordered(
      Candidates rows, List<Equality> keys, List<Ordering> order, List<Term> tried) {
    Variable place = new Variable("place", SqlType.BIGINT);
    List<Term> group = keys.stream().map(Equality::right).distinct().toList();
    return new Partners(
        rows.over(RowNumbers.add(rows.rel(), group, rows.withoutTies(order, tried), place)),
        keys,
        place);
  }

  /** Tries the group from its start. The test and the calls are about the original rows. */
  Lookup first(Term size, Term wanted, Term test, List<Rel.AggregateValue> calls) {
    return lookup(number -> number, size, wanted, test, false, calls);
  }

  /** The same without calls, for a test that is not about the row that looks. */
  Lookup sharedSearch(Term size, Term wanted, Term test) {
    return lookup(number -> number, size, wanted, test, true, List.of());
  }

  /** An aggregate of the whole group, which is the same for every row that looks. */
  Term sharedTotal(Term size, Term test, Rel.AggregateValue call) {
    return lookup(number -> number, size, size, test, true, List.of(call)).results().getLast();
  }

  /** Tries the places that a function gives for the numbers from 1 to {@code size}. */
  Lookup search(
      UnaryOperator<Term> placeOf,
      Term size,
      Term wanted,
      Term test,
      List<Rel.AggregateValue> calls) {
    return lookup(placeOf, size, wanted, test, false, calls);
  }

  private Lookup lookup(
      UnaryOperator<Term> placeOf,
      Term size,
      Term wanted,
      Term test,
      boolean shared,
      List<Rel.AggregateValue> calls) {
    Variable number = new Variable("partner", SqlType.BIGINT);
    Unknowns unknowns = rows.unknowns();
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(rows.rel(), renamed);
    List<Term> link =
        Stream.concat(keys.stream(), Stream.of(new Equality(placeOf.apply(number), place, false)))
            .map(
                key ->
                    new Equality(
                        key.left(), Terms.substitute(key.right(), renamed), key.nullsEqual()))
            .map(Equality::toTerm)
            .toList();
    Rel totals =
        Rels.mapTerms(
            new Rel.Aggregate(Rel.ONE_ROW, List.of(), calls),
            term -> unknowns.rebind(term, renamed));
    return unknowns.add(
        new Lookup(
            copy,
            Logic.and(link),
            number,
            size,
            wanted,
            unknowns.rebind(test, renamed),
            shared,
            new Variable("passes", SqlType.BIGINT),
            new Variable("last", SqlType.BIGINT),
            ((Rel.Aggregate) Rels.copy(totals, new HashMap<>())).calls()));
  }

  /** A value of the partner in one place, which must have one. */
  Term valueAt(Term wantedPlace, Term value) {
    return lookup(_ -> wantedPlace, ONE, ONE, Logic.TRUE, false, List.of(anyValue(value)))
        .results()
        .getLast();
  }

  static Rel.AggregateValue anyValue(Term value) {
    return new Rel.AggregateValue(
        new Variable("value", value.type()), "any_value", List.of(value), false, null, List.of());
  }

  static Term anyOf(Term count) {
    return Logic.isTrue(Logic.compare(count, ">", NONE));
  }

  static Rel.AggregateValue count(String name, Term filter) {
    return new Rel.AggregateValue(
        new Variable(name, SqlType.BIGINT),
        "count",
        List.of(),
        false,
        filter.equals(Logic.TRUE) ? null : filter,
        List.of());
  }
}
