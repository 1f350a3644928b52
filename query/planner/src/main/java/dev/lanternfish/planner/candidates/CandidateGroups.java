package dev.lanternfish.planner.candidates;

import com.google.common.collect.Streams;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The candidates of an aggregate are the groups of its candidates. Such a group exists if one of
 * its rows passes, and each aggregate that takes answers is a lookup among them.
 */
final class CandidateGroups {
  private final Rel.Aggregate aggregate;
  private final Candidates rows;
  private final Foresight foresight;
  private final List<Assignment> keys;
  private final List<Rel.AggregateValue> plainCalls = new ArrayList<>();

  private CandidateGroups(Rel.Aggregate aggregate, Candidates.Keyed keyed) {
    this.aggregate = aggregate;
    rows = keyed.rows().rereadable();
    foresight = new Foresight(rows.unknowns());
    keys =
        aggregate.keys().stream()
            .map(
                key ->
                    new Assignment(
                        isSpelledByAnswers(key) ? key.variable().fresh() : key.variable(),
                        keyed.of(key.value())))
            .toList();
  }

  private boolean isSpelledByAnswers(Assignment key) {
    return key.value().type().hasSpellings()
        && !(rows.areCertain() && rows.unknowns().isPlain(rows.inline(key.value())));
  }

  /**
   * Empty if answers make the groups.
   *
   * @param having a condition on the groups
   */
  static Optional<Candidates> of(Rel.Aggregate aggregate, Candidates input, Term having) {
    return input
        .keyedBy(aggregate.keyValues())
        .filter(_ -> !aggregate.keys().isEmpty())
        .map(keyed -> new CandidateGroups(aggregate, keyed).groups(having));
  }

  private Candidates groups(Term having) {
    Map<Variable, Term> values = new LinkedHashMap<>();
    Map<Term, Term> searches = new HashMap<>();
    Term exists = rows.areCertain() ? Logic.TRUE : null;
    for (Rel.AggregateValue call :
        ((Rel.Aggregate) Rels.mapTerms(aggregate, rows::inline)).calls()) {
      if (rows.areCertain() && termsOf(call).stream().allMatch(rows.unknowns()::isPlain)) {
        plainCalls.add(call);
        continue;
      }
      Term filter = Objects.requireNonNullElse(call.filter(), Logic.TRUE);
      values.put(call.variable(), total(call, filter));
      if (call.function().equals("count") && call.arguments().isEmpty()) {
        // EXCEPT and INTERSECT test their counts so.
        Term some = Logic.compare(call.variable(), ">", Partners.NONE);
        Term found = anyPasses(filter);
        searches.put(some, found);
        searches.put(Logic.compare(call.variable(), "=", Partners.NONE), Logic.not(found));
        if (exists == null && Logic.conjuncts(having).contains(some)) {
          exists = found;
          searches.put(some, Logic.TRUE);
        }
      }
    }
    Streams.forEachPair(
        aggregate.keys().stream(),
        keys.stream(),
        (written, key) -> {
          if (isSpelledByAnswers(written)) {
            Term first =
                total(
                    Partners.anyValue(rows.inline(written.value())),
                    Logic.TRUE,
                    Partners.ONE,
                    List.of());
            rows.unknowns().equate(first, key.variable());
            values.put(written.variable(), first);
          }
        });
    exists = exists == null ? anyPasses(Logic.TRUE) : exists;
    Candidates groups =
        Candidates.of(rows.unknowns(), new Rel.Aggregate(rows.rel(), keys, List.copyOf(plainCalls)))
            .with(values)
            .testing(List.of(exists));
    return groups.where(
        groups.inline(Terms.rewrite(having, part -> searches.getOrDefault(part, part))));
  }

  private Term anyPasses(Term filter) {
    Term test = rows.testing(List.of(filter)).test();
    Term size = count("rows", foresight.mayPass(filter));
    Lookup search =
        members(filter, List.of(), List.of(test)).first(size, Partners.ONE, test, List.of());
    Term sure = foresight.mustPass(test);
    return Logic.or(
        List.of(
            sure.equals(Logic.FALSE) ? sure : Partners.anyOf(count("sure_rows", sure)),
            Logic.and(
                List.of(
                    filter.equals(Logic.TRUE) ? filter : Partners.anyOf(size),
                    Partners.anyOf(search.passes())))));
  }

  private Term total(Rel.AggregateValue call, Term filter) {
    List<Ordering> best = bestFirst(call);
    return total(call, filter, best.isEmpty() ? Terms.bigint(Limit.ALL) : Partners.ONE, best);
  }

  /** Over the first rows to pass, in an order. */
  private Term total(Rel.AggregateValue call, Term filter, Term wanted, List<Ordering> order) {
    Term test = rows.testing(List.of(filter)).test();
    Term size = count("rows", foresight.mayPass(filter));
    var unfiltered =
        new Rel.AggregateValue(
            call.variable(),
            call.function(),
            call.arguments(),
            call.distinct(),
            null,
            call.orderBy());
    return members(filter, order, Stream.concat(Stream.of(test), termsOf(call).stream()).toList())
        .first(size, wanted, test, List.of(unfiltered))
        .results()
        .getLast();
  }

  /** An order in which the first row that passes decides the aggregate, if there is one. */
  private List<Ordering> bestFirst(Rel.AggregateValue call) {
    boolean max = call.function().equals("max");
    return (max || call.function().equals("min"))
            && rows.unknowns().isPlain(call.arguments().getFirst())
            && Terms.cannotFail(call.arguments().getFirst())
        ? List.of(new Ordering(call.arguments().getFirst(), max, false))
        : List.of();
  }

  private Partners members(Term filter, List<Ordering> order, List<Term> tried) {
    return Partners.ordered(
        rows.over(Rels.filter(rows.rel(), List.of(foresight.mayPass(filter)))),
        keys.stream().map(key -> new Equality(key.variable(), key.value(), true)).toList(),
        order,
        tried);
  }

  private Term count(String name, Term filter) {
    plainCalls.add(Partners.count(name, filter));
    return plainCalls.getLast().variable();
  }

  private static List<Term> termsOf(Rel.AggregateValue call) {
    return Rels.terms(new Rel.Aggregate(Rel.ONE_ROW, List.of(), List.of(call)));
  }
}
