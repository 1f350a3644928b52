package dev.lanternfish.planner.candidates;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Tries some of a row's partners in turn, until enough have passed a test.
 *
 * @param partners a relation without calls, whose variables only this lookup uses
 * @param link equalities of the row's group with its partners', and last that of one's place
 * @param number counts the row's partners from 1 to {@code size}
 * @param wanted how many passes are enough
 * @param shared whether all the rows of a group try the same partners with the same outcomes
 * @param passes how many there were
 * @param last the number of the last that passed, or 0
 * @param calls aggregates of those that passed
 */
record Lookup(
    Rel partners,
    Term link,
    Variable number,
    Term size,
    Term wanted,
    Term test,
    boolean shared,
    Variable passes,
    Variable last,
    List<Rel.AggregateValue> calls) {
  List<Variable> results() {
    return Stream.concat(Stream.of(passes, last), calls.stream().map(Rel.AggregateValue::variable))
        .toList();
  }

  List<Term> terms() {
    return Stream.concat(Stream.of(link, size, wanted, test), Rels.terms(totals()).stream())
        .toList();
  }

  /** Another one, with results of its own. */
  Lookup over(Rel rows, UnaryOperator<Term> replace) {
    return new Lookup(
        rows,
        replace.apply(link),
        number,
        replace.apply(size),
        replace.apply(wanted),
        replace.apply(test),
        shared,
        passes.fresh(),
        last.fresh(),
        callsOver(replace));
  }

  /** The calls with their terms replaced, in variables of their own. */
  List<Rel.AggregateValue> callsOver(UnaryOperator<Term> replace) {
    return ((Rel.Aggregate) Rels.copy(Rels.mapTerms(totals(), replace), new HashMap<>())).calls();
  }

  private Rel totals() {
    return new Rel.Aggregate(Rel.ONE_ROW, List.of(), calls);
  }
}
