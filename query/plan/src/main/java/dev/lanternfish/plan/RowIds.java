package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Adds a bytea that no other row of the statement's run has. It rises in the order of the rows, if
 * they have one.
 */
public record RowIds(PlanNode input) implements PlanNode.Unary {
  @Override
  public List<SqlType> types() {
    return Stream.concat(input.types().stream(), Stream.of(SqlType.BYTEA)).toList();
  }
}
