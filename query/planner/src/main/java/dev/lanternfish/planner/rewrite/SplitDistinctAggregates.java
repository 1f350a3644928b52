package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Computes {@code count(DISTINCT x)} and its like over a GROUP BY x, which the workers can share.
 */
public final class SplitDistinctAggregates {
  private SplitDistinctAggregates() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Aggregate aggregate && canSplit(aggregate.calls())
                ? split(aggregate)
                : node);
  }

  private static boolean canSplit(List<Rel.AggregateValue> calls) {
    return !calls.isEmpty()
        && calls.stream()
            .allMatch(
                call ->
                    call.distinct()
                        && call.filter() == null
                        && call.orderBy().isEmpty()
                        && Set.of("count", "sum", "avg").contains(call.function())
                        && call.arguments().equals(calls.getFirst().arguments()));
  }

  private static Rel split(Rel.Aggregate aggregate) {
    Assignment value =
        Assignment.of("distinct_value", aggregate.calls().getFirst().arguments().getFirst());
    List<Assignment> innerKeys = new ArrayList<>();
    List<Assignment> outerKeys = new ArrayList<>();
    for (Assignment key : aggregate.keys()) {
      innerKeys.add(new Assignment(key.variable().fresh(), key.value()));
      outerKeys.add(new Assignment(key.variable(), innerKeys.getLast().variable()));
    }
    innerKeys.add(value);
    List<Rel.AggregateValue> calls =
        aggregate.calls().stream()
            .map(
                call ->
                    new Rel.AggregateValue(
                        call.variable(),
                        call.function(),
                        List.of(value.variable()),
                        false,
                        null,
                        List.of()))
            .toList();
    return new Rel.Aggregate(
        new Rel.Aggregate(aggregate.input(), innerKeys, List.of()), outerKeys, calls);
  }
}
