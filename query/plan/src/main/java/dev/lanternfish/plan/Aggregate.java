package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Groups rows by the key columns, with NULL equal to NULL, and puts out the keys and then one
 * column for each call. With no keys, a SINGLE or FINAL step puts out one row even for an empty
 * input. If it {@link #isPaced}, each group's rows arrive together, and the groups leave in that
 * order.
 */
public record Aggregate(PlanNode input, Step step, List<Integer> keys, List<AggregateCall> calls)
    implements PlanNode.Unary {
  public enum Step {
    /** From rows to results. Only this step has calls with DISTINCT or an order. */
    SINGLE,
    /** From rows to states. It may put out a group many times, so it need never spill. */
    PARTIAL,
    /**
     * From the output of a PARTIAL step to results. The calls are those of that step unchanged, so
     * their column numbers mean nothing here: call i has its state in column {@code keys.size() +
     * i}.
     */
    FINAL
  }

  @Override
  public List<SqlType> types() {
    return Stream.concat(
            keys.stream().map(input.types()::get),
            calls.stream().map(call -> step == Step.PARTIAL ? call.stateType() : call.type()))
        .toList();
  }
}
