package dev.lanternfish.planner.candidates;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.library.Functions;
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
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The candidates of an aggregate are the groups of its candidates. Such a group exists if one of
 * its rows passes, and each aggregate that takes answers is a lookup among them.
 */
final class CandidateGroups {
  private static final Term ALL = Terms.bigint(Limit.ALL);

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
   * Empty if answers make the groups, or if a plain list that is tested would have to wait for
   * them.
   *
   * @param having a condition on the groups
   */
  static Optional<Candidates> of(Rel.Aggregate aggregate, Candidates input, Term having) {
    return input
        .keyedBy(aggregate.keyValues())
        .filter(_ -> !aggregate.keys().isEmpty())
        .flatMap(keyed -> new CandidateGroups(aggregate, keyed).groups(having));
  }

  private Optional<Candidates> groups(Term having) {
    List<Rel.AggregateValue> calls =
        ((Rel.Aggregate) Rels.mapTerms(aggregate, rows::inline)).calls();
    boolean looksUpLists = calls.stream().anyMatch(call -> showsOrder(call) && !isPlain(call));
    if (looksUpLists
        && calls.stream()
            .anyMatch(
                call ->
                    showsOrder(call)
                        && termsOf(call).stream().allMatch(rows.unknowns()::isPlain)
                        && Terms.uses(having, List.of(call.variable())))) {
      return Optional.empty();
    }
    Map<Variable, Term> values = new LinkedHashMap<>();
    Map<Term, Term> searches = new HashMap<>();
    List<Rel.AggregateValue> lists = new ArrayList<>();
    List<Rel.AggregateValue> cheap = new ArrayList<>();
    Term exists = rows.areCertain() ? Logic.TRUE : null;
    for (Rel.AggregateValue call : calls) {
      List<Ordering> best = bestFirst(call);
      if (looksUpLists && showsOrder(call)) {
        lists.add(call);
      } else if (isPlain(call)) {
        plainCalls.add(call);
        continue;
      } else if (!best.isEmpty()) {
        Lookup first = totals(List.of(call), Partners.ONE, best, values);
        exists = exists == null && call.filter() == null ? Partners.anyOf(first.passes()) : exists;
      } else if (termsOf(call).stream().allMatch(rows.unknowns()::isPlain)) {
        cheap.add(call);
      } else {
        totals(List.of(call), ALL, List.of(), values);
      }
      if (call.function().equals("count") && call.arguments().isEmpty()) {
        // EXCEPT and INTERSECT test their counts so.
        Term some = Logic.compare(call.variable(), ">", Partners.NONE);
        Term found = anyPasses(filterOf(call));
        searches.put(some, found);
        searches.put(Logic.compare(call.variable(), "=", Partners.NONE), Logic.not(found));
        if (exists == null && Logic.conjuncts(having).contains(some)) {
          exists = found;
          searches.put(some, Logic.TRUE);
        }
      }
    }
    // In one lookup, all the lists of a group have their rows in one order.
    Stream.of(lists, cheap)
        .filter(some -> !some.isEmpty())
        .forEach(some -> totals(some, ALL, List.of(), values));
    Streams.forEachPair(
        aggregate.keys().stream(),
        keys.stream(),
        (written, key) -> spell(written, key.variable(), values));
    exists = exists == null ? anyPasses(Logic.TRUE) : exists;
    Candidates groups =
        Candidates.of(rows.unknowns(), new Rel.Aggregate(rows.rel(), keys, List.copyOf(plainCalls)))
            .with(values)
            .testing(List.of(exists));
    return Optional.of(
        groups.where(
            groups.inline(Terms.rewrite(having, part -> searches.getOrDefault(part, part)))));
  }

  private boolean isPlain(Rel.AggregateValue call) {
    return rows.areCertain() && termsOf(call).stream().allMatch(rows.unknowns()::isPlain);
  }

  private static boolean showsOrder(Rel.AggregateValue call) {
    return call.function().equals("any_value")
        || Functions.aggregate(call.function(), Terms.types(call.arguments())).order()
            == AggregateFunction.RowOrder.KEPT;
  }

  /** Has a key spelled as in the first row that passes. */
  private void spell(Assignment written, Variable column, Map<Variable, Term> values) {
    if (isSpelledByAnswers(written)) {
      List<Rel.AggregateValue> call = List.of(Partners.anyValue(rows.inline(written.value())));
      Term first = totals(call, Partners.ONE, List.of(), new HashMap<>()).results().getLast();
      rows.unknowns().equate(first, column);
      values.put(written.variable(), first);
    }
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

  /**
   * Aggregates the first rows to pass, in an order.
   *
   * @param values receives what stands for each call's variable
   */
  @CanIgnoreReturnValue
  private Lookup totals(
      List<Rel.AggregateValue> calls,
      Term wanted,
      List<Ordering> order,
      Map<Variable, Term> values) {
    Term filter = Logic.or(calls.stream().map(CandidateGroups::filterOf).toList());
    Term test = rows.testing(List.of(filter)).test();
    List<Term> tried =
        Stream.concat(Stream.of(test), calls.stream().flatMap(call -> termsOf(call).stream()))
            .toList();
    Lookup lookup =
        members(filter, order, tried)
            .first(
                count("rows", foresight.mayPass(filter)),
                wanted,
                test,
                calls.stream().map(CandidateGroups::guardedByFilter).toList());
    Streams.forEachPair(
        calls.stream(),
        lookup.calls().stream(),
        (call, total) -> values.put(call.variable(), total.variable()));
    return lookup;
  }

  private static Term filterOf(Rel.AggregateValue call) {
    return Objects.requireNonNullElse(call.filter(), Logic.TRUE);
  }

  private static Rel.AggregateValue guardedByFilter(Rel.AggregateValue call) {
    if (!(call.filter() instanceof Term filter)) {
      return call;
    }
    UnaryOperator<Term> guard =
        term -> term instanceof Term.Literal ? term : Logic.when(filter, term);
    return new Rel.AggregateValue(
        call.variable(),
        call.function(),
        call.arguments().stream().map(guard).toList(),
        call.distinct(),
        filter,
        call.orderBy().stream().map(key -> key.withValue(guard.apply(key.value()))).toList());
  }

  /**
   * An order in which the first row that passes decides the aggregate, if there is one. Rows whose
   * value fails come first, so that they raise their error if they pass.
   */
  private List<Ordering> bestFirst(Rel.AggregateValue call) {
    boolean max = call.function().equals("max");
    if (!(max || call.function().equals("min"))
        || !(rows.unknowns().asPlain(call.arguments().getFirst()).orElse(null)
            instanceof Term value)) {
      return List.of();
    }
    Ordering best = new Ordering(Terms.orNull(value), max, false);
    return Terms.cannotFail(value)
        ? List.of(best)
        : List.of(Ordering.ascending(foresight.mustPass(Logic.evaluates(value))), best);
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
