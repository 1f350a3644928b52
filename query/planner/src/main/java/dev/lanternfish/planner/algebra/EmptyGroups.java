package dev.lanternfish.planner.algebra;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Prepares an aggregate for an outer join that supplies its missing groups. That join fills them
 * with NULL, which is right for every function but the counts.
 *
 * @param aggregate with its counts under new variables
 * @param counts for above the join: the old variables, 0 where they were NULL
 */
public record EmptyGroups(Rel.Aggregate aggregate, List<Assignment> counts) {
  private static final Set<String> COUNTS = Set.of("count", "regr_count");

  public static EmptyGroups of(Rel.Aggregate aggregate) {
    List<Assignment> counts = new ArrayList<>();
    List<Rel.AggregateValue> calls = new ArrayList<>();
    for (Rel.AggregateValue call : aggregate.calls()) {
      Variable variable = call.variable();
      if (COUNTS.contains(call.function())) {
        variable = variable.fresh();
        counts.add(new Assignment(call.variable(), Logic.coalesce(variable, Terms.bigint(0))));
      }
      calls.add(
          new Rel.AggregateValue(
              variable,
              call.function(),
              call.arguments(),
              call.distinct(),
              call.filter(),
              call.orderBy()));
    }
    return new EmptyGroups(new Rel.Aggregate(aggregate.input(), aggregate.keys(), calls), counts);
  }
}
