package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Puts out each group's keys and the {@code bool_or} of a costly test, which is not run on the rest
 * of a group once it has been true.
 *
 * @param input for each row that the gate below lets through, its group's number and the test
 * @param keepOrder whether groups must leave in the order they came
 */
public record FirstMatch(PlanNode input, boolean keepOrder, Pace pace) implements PlanNode.Unary {

  @Override
  public List<SqlType> types() {
    GroupGate gate = GroupGate.below(this);
    return Stream.concat(gate.keys().stream().map(gate.types()::get), Stream.of(SqlType.BOOLEAN))
        .toList();
  }
}
