package dev.lanternfish.planner.candidates;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Lazy;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Stacks the nodes that compute {@link Unknowns} for rows in trials. Each is computed where it is
 * first needed, and only for the rows that need it.
 */
final class TrialChain {
  /** Each takes a join and a fragment, and lookups in lookups can double at each level. */
  private static final int MOST_LOOKUPS = 40;

  /** What stands for a costly term in the rows that meet a guard. */
  private record Known(Term value, List<Term> guard) {}

  private final Unknowns unknowns;
  private final Function<Term.ModelAnswer, CallSite> sites;
  private final Map<Term, Term> errorOfAnswer = new HashMap<>();

  /** The guards that all rows meet, since those that did not have been dropped. */
  private final Set<Term> granted = new HashSet<>();

  private ListMultimap<Term, Known> known = ArrayListMultimap.create();
  private Rel rows;
  private Variable trial = newTrial();
  private int lookupsLeft = MOST_LOOKUPS;

  TrialChain(Rel candidates, Unknowns unknowns, Function<Term.ModelAnswer, CallSite> sites) {
    this.rows = candidates;
    this.unknowns = unknowns;
    this.sites = sites;
  }

  /** Empty if it has grown too long. */
  Optional<Rel> rows() {
    return Optional.of(rows).filter(_ -> lookupsLeft >= 0);
  }

  /** Keeps the rows that pass a test, in their order. */
  void keep(Term test, Pace pace) {
    if (!test.equals(Logic.TRUE)) {
      tryAll(test, List.of(), List.of(), pace);
    }
  }

  /**
   * The same, and sorts them further.
   *
   * @param ties the plain keys that the rows are in order by
   * @param order for the rows that tie on those
   */
  void keepSorted(Term test, List<Ordering> ties, List<Ordering> order) {
    List<Term> values =
        tryAll(
            test,
            Lists.transform(ties, Ordering::value),
            Lists.transform(order, Ordering::value),
            Pace.AHEAD);
    Term isRow = Logic.not(Logic.isNull(trial));
    List<Ordering> keys = new ArrayList<>(List.of(Ordering.ascending(isRow)));
    ties.forEach(key -> keys.add(key.withValue(guarded(key.value(), List.of(isRow)))));
    Streams.forEachPair(
        order.stream(),
        values.stream(),
        (key, value) -> keys.add(key.withValue(guarded(value, List.of(isRow)))));
    rows = new Rel.Filter(new Rel.Sort(rows, keys, 1 + ties.size()), isRow);
  }

  void limit(Rel.Limit limit) {
    rows = Rels.withInput(limit, rows);
  }

  /** Computes values for all the rows that are left, and gives a plain term for each. */
  List<Term> valuesOf(List<Term> values) {
    return values.stream().allMatch(value -> unknowns.asPlain(value).isPresent())
        ? values.stream().map(value -> compute(value, List.of())).toList()
        : tryAll(Logic.TRUE, List.of(), values, Pace.NONE);
  }

  @CanIgnoreReturnValue
  private List<Term> tryAll(Term test, List<Term> ties, List<Term> values, Pace pace) {
    trial = newTrial();
    rows = new Rel.TryCandidates(rows, ties, trial);
    Term passes = compute(test, List.of());
    List<Term> guard = Logic.conjuncts(passes);
    List<Term> computed = values.stream().map(value -> compute(value, guard)).toList();
    rows = new Rel.KeepCandidates(rows, trial, passes, pace);
    granted.addAll(guard);
    return computed;
  }

  private static Variable newTrial() {
    return new Variable("trial", SqlType.BIGINT);
  }

  /** A plain term that has this one's value in the rows that meet the guard. */
  private Term compute(Term term, List<Term> guard) {
    return new Lazy(unknowns::isCostly, this::replace).walk(term, Lazy.Wanted.VALUE, guard);
  }

  private Term replace(Term part, List<Term> conditions) {
    if (part instanceof Term.ModelError error) {
      return requireNonNull(errorOfAnswer.get(error.call()));
    }
    List<Term> guard =
        Logic.conjuncts(Logic.and(conditions)).stream()
            .filter(each -> !granted.contains(each))
            .toList();
    for (Known earlier : known.get(part)) {
      if (earlier.guard.stream().allMatch(each -> guard.contains(each) || granted.contains(each))) {
        return earlier.value;
      }
    }
    if (part instanceof Term.ModelAnswer call) {
      known.put(part, new Known(ask(call, guard), guard));
    } else if (unknowns.lookupOf((Variable) part) instanceof Lookup lookup) {
      List<Variable> results = lookUp(lookup, guard);
      Streams.forEachPair(
          lookup.results().stream(),
          results.stream(),
          (unknown, result) -> known.put(unknown, new Known(result, guard)));
    } else {
      Term value = define((Variable) part, guard);
      known.put(part, new Known(value, guard));
    }
    return known.get(part).getLast().value;
  }

  private Term define(Variable unknown, List<Term> guard) {
    Term value = compute(requireNonNull(unknowns.termOf(unknown)), guard);
    if (Logic.withoutIsTrue(value) instanceof Variable) {
      return value;
    }
    Assignment column = new Assignment(unknown.fresh(), guarded(value, guard));
    rows = new Rel.Compute(rows, List.of(column));
    return column.variable();
  }

  private static Term guarded(Term value, List<Term> guard) {
    return guard.isEmpty() || Terms.cannotFail(value) ? value : Logic.when(Logic.and(guard), value);
  }

  private Variable ask(Term.ModelAnswer call, List<Term> guard) {
    CallSite site = sites.apply(call);
    var value =
        new Rel.CallValue(
            site,
            Logic.and(guard),
            call.withoutRowKey(),
            new Variable("answer#" + site.id(), call.type()),
            new Variable("error#" + site.id(), SqlType.TEXT),
            call.written(),
            call.rowKey());
    rows =
        new Rel.Calls(rows, List.of(new Rel.CallStep(List.of(value), null)), Limit.ALL, Pace.AHEAD);
    errorOfAnswer.put(value.answer(), value.error());
    return value.answer();
  }

  private static List<Term> groupOf(Term link) {
    List<Term> keys = Logic.conjuncts(link);
    return keys.stream()
        .limit(keys.size() - 1)
        .map(key -> Equality.of(key).orElseThrow().left())
        .toList();
  }

  private List<Variable> lookUp(Lookup written, List<Term> guard) {
    if (--lookupsLeft < 0) {
      return written.results();
    }
    Variable number = written.number().fresh();
    Map<Variable, Variable> renamed = new HashMap<>(Map.of(written.number(), number));
    Lookup lookup =
        written.over(
            Rels.copy(written.partners(), renamed), term -> unknowns.rebind(term, renamed));
    Term size = compute(lookup.size(), guard);
    Term wanted = guarded(compute(lookup.wanted(), guard), guard);
    Term link = compute(lookup.link(), guard);

    Variable owner = trial;
    ListMultimap<Term, Known> outside = ArrayListMultimap.create(known);
    trial = newTrial();
    granted.addAll(guard);
    rows =
        new Rel.TryPartners(
            rows,
            owner,
            guard.isEmpty() ? size : Logic.when(Logic.and(guard), size),
            wanted,
            lookup.shared() ? groupOf(link) : null,
            number,
            trial);
    rows = new Rel.Join(JoinKind.LEFT, rows, lookup.partners(), link);
    Term passes = compute(lookup.test(), List.of());
    List<Term> passed = Logic.conjuncts(passes);
    List<Rel.AggregateValue> calls =
        lookup.callsOver(term -> guarded(compute(term, passed), passed));
    rows = new Rel.SumUpPartners(rows, trial, passes, lookup.passes(), lookup.last(), calls);
    guard.forEach(granted::remove);
    known = outside;
    trial = owner;
    return Rels.defined(rows);
  }
}
