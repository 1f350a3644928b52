package dev.lanternfish.planner.algebra;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A relation with its model calls still to be made.
 *
 * @param values variables that {@code rel} does not define yet, with the terms that would
 * @param predicates model predicates that its rows have yet to pass
 */
public record Deferred(Rel rel, Map<Variable, Term> values, List<Term> predicates) {
  public static Deferred of(Rel rel) {
    return new Deferred(rel, Map.of(), List.of());
  }

  public Deferred over(Rel newRel) {
    return new Deferred(newRel, values, predicates);
  }

  public Deferred plus(Map<Variable, Term> moreValues, List<Term> morePredicates) {
    Map<Variable, Term> all = new LinkedHashMap<>(values);
    all.putAll(moreValues);
    return new Deferred(
        rel, all, Stream.concat(predicates.stream(), morePredicates.stream()).toList());
  }

  public Term inline(Term term) {
    return Terms.substitute(term, values);
  }

  /** Whether to defer a value: it calls a model, or it can fail and a predicate may guard it. */
  public boolean mustWait(Term value) {
    return Terms.hasCalls(value) || (Terms.needsItsGuard(value) && !predicates.isEmpty());
  }

  /**
   * Whether a value could fail in a row that the predicates reject, and is free to wait for them.
   */
  public boolean isGuarded(Term value) {
    return !predicates.isEmpty() && !Terms.cannotFail(value) && Terms.canInline(value);
  }

  /** Computes the cheap ones of these values here, and defers the rest. */
  public Deferred with(List<Assignment> assignments) {
    return with(assignments, one -> mustWait(one.value()));
  }

  /** Defers those of these values that pass the test, and computes the rest here. */
  public Deferred with(List<Assignment> assignments, Predicate<Assignment> waits) {
    Map<Variable, Term> later = Terms.definitions(assignments.stream().filter(waits).toList());
    List<Assignment> now =
        assignments.stream().filter(one -> !later.containsKey(one.variable())).toList();
    return over(Rels.compute(rel, now)).plus(later, List.of());
  }

  /** Becomes the input of a node, above which all that is deferred can still be done. */
  public Deferred under(Rel node) {
    return over(Rels.withInput(node, rel));
  }

  /**
   * Becomes the input of a sort. Rows whose key fails come first, and raise their error only if
   * they pass the predicates.
   */
  public Deferred sorted(Rel.Sort sort) {
    List<Term> fallible = Rels.terms(sort).stream().filter(Terms::needsItsGuard).toList();
    if (predicates.isEmpty()
        || fallible.isEmpty()
        || Stream.concat(predicates.stream(), fallible.stream()).anyMatch(Terms::isVolatile)) {
      return under(sort);
    }
    Term computed = Logic.and(fallible.stream().map(Logic::evaluates).toList());
    Term sound = Logic.not(Logic.isNull(Terms.orNull(computed)));
    List<Ordering> order = new ArrayList<>(List.of(Ordering.ascending(sound)));
    sort.orderBy().forEach(key -> order.add(key.withValue(Terms.orNull(key.value()))));
    Term passesThoughItFails = Logic.and(List.of(Logic.not(sound), Logic.and(predicates)));
    return over(new Rel.Sort(rel, order))
        .plus(Map.of(), List.of(Logic.choose(passesThoughItFails, computed, Logic.TRUE)));
  }

  /** Tests the cheap parts of a condition here, and defers the rest. */
  public Deferred where(Term condition) {
    CostlyConditions conditions = CostlyConditions.of(condition);
    return over(Rels.filter(rel, conditions.cheap())).plus(Map.of(), conditions.costly());
  }

  /** Tests the predicates here. */
  public Deferred filtered() {
    return new Deferred(Rels.filter(rel, predicates), values, List.of());
  }

  /** Does here all that was deferred. */
  public Rel completed() {
    return filtered().defining(_ -> true).rel;
  }

  /** Computes these terms here, for the rows that pass the predicates. */
  public Deferred computing(List<Assignment> assignments) {
    return assignments.isEmpty()
        ? this
        : filtered().over(new Rel.Compute(filtered().rel, assignments));
  }

  /** Stops deferring the variables that pass the test. */
  public Deferred defining(Predicate<Assignment> test) {
    List<Assignment> now =
        values.entrySet().stream()
            .map(value -> new Assignment(value.getKey(), value.getValue()))
            .filter(test)
            .toList();
    Map<Variable, Term> later = new LinkedHashMap<>(values);
    now.forEach(assignment -> later.remove(assignment.variable()));
    return new Deferred(rel, later, predicates).computing(now);
  }

  /**
   * Ready for {@link #inline} of these terms: what they use and must not be copied is computed
   * here.
   */
  public Deferred readyFor(List<Term> terms) {
    Set<Variable> used = Terms.variables(terms);
    return defining(value -> used.contains(value.variable()) && !Terms.canInline(value.value()));
  }

  /** Ready for a node that repeats rows. The copies of a row must share one random answer. */
  public Deferred readyToRepeat() {
    Deferred defined = defining(value -> !Terms.canInline(value.value()));
    return predicates.stream().anyMatch(Terms::isVolatile) ? defined.filtered() : defined;
  }

  /**
   * Ready for an outer join to pad it with NULLs, in which rows the deferred values are NULL too.
   */
  public Deferred readyToPad() {
    if (values.isEmpty()) {
      return this;
    }
    Assignment present = Assignment.of("present", Logic.TRUE);
    Map<Variable, Term> padded = new LinkedHashMap<>(values);
    padded.replaceAll((_, value) -> Logic.when(present.variable(), value));
    return new Deferred(new Rel.Compute(rel, List.of(present)), padded, predicates);
  }
}
