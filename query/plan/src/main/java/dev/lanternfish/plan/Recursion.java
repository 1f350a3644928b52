package dev.lanternfish.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableList;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Puts out the start's rows, and then round after round those that the step makes of the last
 * round's, until a round has none. Its fragment has a single task.
 *
 * @param invariants what the step reads that is the same in every round, and so is computed once
 * @param parts computed anew in each round, each from the earlier ones. The last is the step.
 * @param distinct whether a row that has been seen before is dropped
 * @param eachRow whether the step instead runs once for each of the start's rows, with that row as
 *     its last round. Only the step's rows are then put out.
 */
public record Recursion(
    PlanNode start,
    List<PlanNode> invariants,
    List<PlanNode> parts,
    boolean distinct,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean eachRow)
    implements PlanNode {
  @Override
  public List<SqlType> types() {
    return start.types();
  }

  @Override
  public List<PlanNode> inputs() {
    return ImmutableList.<PlanNode>builder().add(start).addAll(invariants).addAll(parts).build();
  }
}
