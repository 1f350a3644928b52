package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Keeps the rows for which every predicate is true. A row meets the predicates one after another
 * and is dropped at the first that is not true. Any order is right: the given one is the planner's
 * guess, and the operator changes it by the cost and selectivity that it sees. It puts out the
 * input's columns and then those of each predicate's asks, in the given order.
 *
 * @param keepOrder whether rows must leave in the order they came
 * @param limit {@link Limit#ALL}, or how many rows are wanted. Then the fragment has a single task,
 *     which starts on a row only while accepted and undecided rows together are fewer than the
 *     limit plus the slack that the LIMIT promise allows. A {@link Limit} above ends it.
 */
public record ModelFilter(PlanNode input, List<Predicate> predicates, boolean keepOrder, long limit)
    implements PlanNode {
  /**
   * A condition on model answers.
   *
   * @param asks made one after another. Each sees the input's columns, then those of this
   *     predicate's earlier asks.
   * @param condition sees the input's columns, then those of this predicate's asks
   */
  public record Predicate(List<Ask> asks, Expr condition) {}

  @Override
  public List<SqlType> types() {
    return Ask.extend(
        input.types(),
        predicates.stream().flatMap(predicate -> predicate.asks().stream()).toList());
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
