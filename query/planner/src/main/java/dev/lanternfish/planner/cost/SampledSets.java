package dev.lanternfish.planner.cost;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Optional;

/**
 * Sizes the lists that aggregates collect and the sets that functions return, for an estimator that
 * takes samples.
 */
record SampledSets(Estimator estimator) {
  /** What {@code array_agg} or one of its kind gives for each of so many groups. */
  Estimate.Values collected(Rel.AggregateValue call, Rel members, double groups) {
    Estimate input = estimator.of(members);
    Term filter = requireNonNullElse(call.filter(), Logic.TRUE);
    List<Term> value = List.of(call.arguments().getFirst());
    Estimate.Values each = input.of(value.getFirst());
    Optional<SampledStatistics.Tally> tally = estimator.tally(members, filter, value);
    // Without a sample, a guess at the filter could make the price too low.
    double rows =
        tally.map(SampledStatistics.Tally::rows).orElse(input.rows() * (1 - each.nullFraction()));
    double distinct = tally.map(all -> all.distinct(1)).orElse(input.distinct(value));
    double count = Math.min(rows / groups, call.distinct() ? distinct : rows);
    double bytes = tally.map(SampledStatistics.Tally::bytesPerRow).orElse(each.bytes());
    return Estimate.Values.derived(groups, groups, count * bytes).withElements(count);
  }

  /** Empty if neither a sample nor an array's length tells. */
  Optional<Estimate> generated(Rel.Generate node) {
    return node.functions().size() == 1
        ? bySample(node, node.input()).or(() -> byLength(node))
        : Optional.empty();
  }

  /** Expands a sample of the nearest relation below the node that has one, and the arguments. */
  private Optional<Estimate> bySample(Rel.Generate node, Rel below) {
    Rel.Generator generator = node.functions().getFirst();
    if (!Rels.variables(below).containsAll(Terms.variables(generator.arguments()))) {
      return Optional.empty();
    }
    List<Term> made = List.copyOf(generator.variables());
    return estimator
        .tally(Rels.withInput(node, below), Logic.TRUE, made)
        .map(
            tally ->
                expanded(
                    node,
                    tally.rows() / Math.max(1, estimator.of(below).rows()),
                    tally.distinct(1),
                    tally.bytesPerRow() / made.size()))
        .or(
            () ->
                below instanceof Rel.Barrier
                    ? Optional.empty()
                    : Rels.inputs(below).stream()
                        .flatMap(input -> bySample(node, input).stream())
                        .findFirst());
  }

  private Optional<Estimate> byLength(Rel.Generate node) {
    Rel.Generator generator = node.functions().getFirst();
    if (!generator.function().equals("unnest")) {
      return Optional.empty();
    }
    Estimate.Values array = estimator.of(node.input()).of(generator.arguments().getFirst());
    double count = array.elements();
    return Double.isNaN(count)
        ? Optional.empty()
        : Optional.of(
            expanded(node, count, array.distinct() * count, array.bytes() / Math.max(1, count)));
  }

  private Estimate expanded(Rel.Generate node, double perRow, double distinct, double bytes) {
    Estimate input = estimator.of(node.input());
    var values = Estimate.Values.derived(Math.max(1, distinct), Math.max(1, distinct), bytes);
    return input
        .with(Maps.toMap(node.functions().getFirst().variables(), _ -> values))
        .withRows(input.rows() * Math.max(perRow, node.outer() ? 1 : 0));
  }
}
