package dev.lanternfish.planner.estimate;

import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.aggregate.ConfidenceInterval;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.rewrite.PushDownFilters;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the exact aggregates for which an estimate would take a tenth of the calls, or fewer. */
public final class EstimateAdvice {
  private static final int LEAST_SAVING = 10;

  private EstimateAdvice() {}

  /**
   * A line of EXPLAIN for each.
   *
   * @param calls the most that the plan makes at one site of a function
   */
  public static List<String> lines(
      Rel normalized, Estimator estimator, Map<ModelFunction, Double> calls) {
    long fewest = LEAST_SAVING * ConfidenceInterval.rowsForShare(Measure.DEFAULT_ERROR);
    if (calls.values().stream().allMatch(made -> made < fewest)) {
      return List.of();
    }
    return EstimateSite.nodes(normalized)
        .flatMap(
            node ->
                node instanceof Rel.Aggregate groups && Rels.hasCalls(groups)
                    ? line(groups, estimator, calls).stream()
                    : Stream.empty())
        .distinct()
        .toList();
  }

  private static Optional<String> line(
      Rel.Aggregate groups, Estimator estimator, Map<ModelFunction, Double> calls) {
    Population population = Population.split(groups);
    List<Rel.AggregateValue> costly =
        population.exact().stream().filter(population::needsAnswers).toList();
    List<EstimateCall.Kind> kinds =
        costly.stream().flatMap(call -> replacement(call, population).stream()).toList();
    if (costly.isEmpty() || kinds.size() < costly.size() || population.obstacle(groups) != null) {
      return Optional.empty();
    }
    long size =
        kinds.contains(EstimateCall.Kind.AVG)
            ? ConfidenceInterval.rowsForMean(Measure.DEFAULT_ERROR)
            : ConfidenceInterval.rowsForShare(Measure.DEFAULT_ERROR);
    List<Term> terms = new ArrayList<>(population.sampledTerms());
    terms.addAll(Rels.terms(new Rel.Aggregate(Rel.ONE_ROW, List.of(), costly)));
    double exact =
        calls.entrySet().stream()
            .filter(made -> terms.stream().anyMatch(term -> uses(term, made.getKey())))
            .mapToDouble(Map.Entry::getValue)
            .max()
            .orElse(0);
    if (terms.stream().anyMatch(Terms::isVolatile)) {
      return Optional.empty();
    }
    double sampled = sampledRows(population, size, estimator);
    return exact < LEAST_SAVING * sampled
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "Hint: %s would ask about %,.0f rows instead of %,.0f, for a result within one point in 100",
                kinds.stream()
                    .distinct()
                    .map(EstimateCall.Kind::sqlName)
                    .collect(Collectors.joining(" and ")),
                sampled,
                exact));
  }

  private static boolean uses(Term term, ModelFunction function) {
    return Terms.anyPart(
        term, part -> part instanceof Term.ModelAnswer call && call.function() == function);
  }

  /** Only one whose sample has a known size. */
  private static Optional<EstimateCall.Kind> replacement(
      Rel.AggregateValue call, Population population) {
    if (call.distinct()) {
      return Optional.empty();
    }
    if (call.function().equals("count")) {
      return Optional.of(EstimateCall.Kind.COUNT);
    }
    if (population.modelPicksRows() || !Set.of("avg", "sum").contains(call.function())) {
      return Optional.empty();
    }
    Term value = call.arguments().getFirst();
    boolean ofCondition =
        Terms.anyPart(value, part -> part.type().equals(SqlType.BOOLEAN) && Terms.hasCalls(part));
    return Optional.of(ofCondition ? EstimateCall.Kind.SHARE : EstimateCall.Kind.AVG)
        .filter(_ -> call.filter() == null || !Terms.hasCalls(call.filter()));
  }

  private static double sampledRows(Population population, long size, Estimator estimator) {
    List<Term> keys = population.stratumKeys();
    if (keys.isEmpty()) {
      return (double) size;
    }
    // The estimator cannot see through subqueries.
    if (SharedQueries.relations(population.rows()).stream()
        .anyMatch(rel -> Rels.anyTerm(rel, Terms::hasSubquery))) {
      return Double.POSITIVE_INFINITY;
    }
    Rel rows = PushDownFilters.apply(population.rows());
    return estimator
        .tally(rows, Logic.TRUE, List.of(Population.hash(keys)))
        .map(
            tally ->
                tally.values().entrySet().stream()
                    .mapToDouble(
                        stratum -> Math.min((double) size, stratum.getCount() * tally.weight()))
                    .sum())
        .orElseGet(() -> estimator.of(rows).distinct(keys) * size);
  }
}
