package dev.lanternfish.plan;

import com.google.common.collect.ImmutableList;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes each row through a chain of model calls. Expressions and {@code outputs} see the wide row:
 * the input's columns, then the two columns of each ask of each step, in order. An ask uses only
 * the columns of earlier steps.
 *
 * @param steps in the planner's best order. Steps that use none of each other's columns may swap,
 *     but those after the last one that drops rows stay there.
 * @param keepOrder whether rows must leave in the order they came, and not as their answers do.
 *     Then the fragment has a single task.
 * @param limit {@link Limit#ALL}, or how many rows a {@link Limit} just above will take. Then the
 *     fragment has a single task, which starts on a row only while accepted and undecided rows
 *     together are fewer than the limit plus the slack that the LIMIT promise allows.
 */
public record ModelCall(
    PlanNode input,
    List<Step> steps,
    List<Integer> outputs,
    boolean keepOrder,
    long limit,
    Pace pace)
    implements PlanNode.Unary {
  /**
   * Calls that go out together.
   *
   * @param keep a model predicate, which may use this step's answers. A row for which it is not
   *     true goes no further.
   */
  public record Step(List<Ask> asks, @Nullable Expr keep) {}

  /** The types of the wide row. */
  public List<SqlType> wideTypes() {
    ImmutableList.Builder<SqlType> types = ImmutableList.<SqlType>builder().addAll(input.types());
    asks().forEach(ask -> types.add(ask.site().function().resultType(), SqlType.TEXT));
    return types.build();
  }

  public List<Ask> asks() {
    return steps.stream().flatMap(step -> step.asks().stream()).toList();
  }

  @Override
  public List<SqlType> types() {
    return outputs.stream().map(wideTypes()::get).toList();
  }

  /** Whether a learned proxy answers some of its asks. */
  public boolean hasProxy() {
    return asks().stream().anyMatch(ask -> ask.site().proxy() != null);
  }
}
