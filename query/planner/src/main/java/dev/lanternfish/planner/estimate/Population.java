package dev.lanternfish.planner.estimate;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.CostlyConditions;
import dev.lanternfish.planner.algebra.Deferred;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate with estimates, split into what plain SQL decides and what takes a model.
 *
 * @param rows those that plain conditions leave. They make no call, and define the strata's
 *     variables.
 * @param strata the aggregate's keys that need no answer. Each combination has a sample of its own.
 * @param labels its other keys
 * @param condition the part of its WHERE that needs answers
 * @param estimates its calls that are estimates
 * @param exact its other calls, which see all the rows
 */
record Population(
    Rel rows,
    List<Assignment> strata,
    List<Assignment> labels,
    Term condition,
    List<Rel.AggregateValue> estimates,
    List<Rel.AggregateValue> exact) {

  /** Fails with 0A000 where a sample would not keep the promise of an estimate. */
  static Population of(Rel.Aggregate aggregate) {
    Population population = split(aggregate);
    if (population.obstacle(aggregate) instanceof String obstacle) {
      throw SqlException.unsupported("an estimate " + obstacle);
    }
    if (population.exact.stream().anyMatch(population::needsAnswers)) {
      throw SqlException.unsupported(
          "an estimate beside an exact aggregate that depends on a model's answers");
    }
    return population;
  }

  static Population split(Rel.Aggregate aggregate) {
    Set<Variable> inSubqueries = Terms.variables(Rels.subqueries(aggregate));
    Deferred input =
        Sharing.withoutCalls(
                Rels.rewrite(aggregate.input(), node -> partSubqueries(liftCondition(node))))
            .readyFor(Rels.terms(aggregate))
            .defining(one -> inSubqueries.contains(one.variable()));
    var inlined = (Rel.Aggregate) Rels.mapTerms(aggregate, input::inline);
    List<Assignment> computed = new ArrayList<>();
    List<Assignment> strata = new ArrayList<>();
    List<Assignment> labels = new ArrayList<>();
    for (Assignment key : inlined.keys()) {
      if (input.mustWait(key.value())) {
        labels.add(key);
      } else {
        computed.add(new Assignment(key.variable().fresh(), key.value()));
        strata.add(new Assignment(key.variable(), computed.getLast().variable()));
      }
    }
    return new Population(
        Rels.compute(input.rel(), computed),
        strata,
        labels,
        Logic.and(input.predicates()),
        inlined.calls().stream().filter(EstimateCall::is).toList(),
        inlined.calls().stream().filter(call -> !EstimateCall.is(call)).toList());
  }

  private static Rel liftCondition(Rel node) {
    return node instanceof Rel.Join join
            && join.kind() == JoinKind.INNER
            && Terms.hasCalls(join.condition())
        ? new Rel.Filter(Rels.rejoin(join, join.left(), join.right(), List.of()), join.condition())
        : node;
  }

  /** Puts a node's plain subqueries below its calls, which they would keep from being deferred. */
  private static Rel partSubqueries(Rel node) {
    List<Term> terms = Rels.terms(node);
    if (terms.stream().noneMatch(term -> Terms.hasCalls(term) && Terms.hasSubquery(term))) {
      return node;
    }
    if (node instanceof Rel.Filter filter) {
      Steps below = new Steps(filter.input());
      CostlyConditions conditions = CostlyConditions.of(filter.condition());
      below.filter(Logic.and(conditions.cheap()));
      Term costly = below.withoutSubqueries(Logic.and(conditions.costly()));
      return new Rel.Filter(below.rows(), costly);
    }
    if (node instanceof Rel.Compute compute) {
      Steps below = new Steps(compute.input());
      Rel parted =
          Rels.mapTerms(
              compute, term -> Terms.hasCalls(term) ? below.withoutSubqueries(term) : term);
      return Rels.withInput(parted, below.rows());
    }
    return node;
  }

  /** Why the aggregate's rows cannot be sampled, if they cannot. */
  @Nullable String obstacle(Rel.Aggregate aggregate) {
    if (aggregate.input() instanceof Rel.Expand) {
      return "with GROUPING SETS, ROLLUP or CUBE";
    }
    if (!Rels.free(aggregate).isEmpty()) {
      return "in a subquery that uses an outer query's columns";
    }
    if (anyPart(Terms::takesRandomAnswer)) {
      return "of a model that has reuse_answers off";
    }
    if (anyPart(part -> part instanceof Term.ModelAnswer call && call.agreement() != null)) {
      return "of a call with agreement";
    }
    if (anyPart(Terms::callsVolatileFunction)) {
      return "of a volatile expression";
    }
    if (anyPart(part -> Terms.opensScope(part) && Terms.hasCalls(part))
        || SharedQueries.relations(rows).stream().anyMatch(Rels::hasCalls)) {
      return "over rows that cannot be counted without a model's answers";
    }
    return null;
  }

  private boolean anyPart(Predicate<Term> test) {
    return sampledTerms().stream().anyMatch(term -> Terms.anyPart(term, test));
  }

  /** Those that are evaluated only for sampled rows. */
  List<Term> sampledTerms() {
    List<Term> terms = new ArrayList<>(List.of(condition));
    labels.forEach(label -> terms.add(label.value()));
    estimates.forEach(call -> terms.add(EstimateCall.of(call).value()));
    return terms;
  }

  boolean needsAnswers(Rel.AggregateValue call) {
    return modelPicksRows()
        || Rels.hasCalls(new Rel.Aggregate(Rel.ONE_ROW, List.of(), List.of(call)));
  }

  /** Whether answers decide which group a row is in, if any. */
  boolean modelPicksRows() {
    return !labels.isEmpty() || !condition.equals(Logic.TRUE);
  }

  List<Measure> measures() {
    return estimates.stream().map(EstimateCall::of).map(Measure::of).distinct().toList();
  }

  List<Term> stratumKeys() {
    return strata.stream().map(Assignment::value).toList();
  }

  /** Equal for equal values. */
  static Term hash(List<Term> values) {
    return values.isEmpty()
        ? Terms.bigint(0)
        : new Term.Call("sample_group", values, SqlType.BIGINT);
  }

  /**
   * Rows that have no origin, as those of a CSV file, are told apart by their values and a number
   * for each copy. So copies of one text are still drawn independently.
   */
  RowOrigins.Traced traced(RowOrigins origins) {
    return origins.of(rows).orElseGet(this::numberedCopies);
  }

  private RowOrigins.Traced numberedCopies() {
    return RowOrigins.byContents(
        rows,
        hash(
            Stream.concat(stratumKeys().stream(), Terms.variables(sampledTerms()).stream())
                .<Term>map(used -> new Term.Call("quote_nullable", List.of(used), SqlType.TEXT))
                .toList()));
  }
}
