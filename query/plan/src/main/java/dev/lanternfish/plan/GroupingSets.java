package dev.lanternfish.plan;

import com.google.common.collect.ImmutableList;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Repeats each row once for each set. It adds a copy of each key column, which is NULL where the
 * set lacks that key, and then the set's position as an integer.
 *
 * @param sets each a subset of {@code keys}, by input column
 */
public record GroupingSets(PlanNode input, List<Integer> keys, List<List<Integer>> sets)
    implements PlanNode.Unary {
  @Override
  public List<SqlType> types() {
    List<SqlType> types = input.types();
    return ImmutableList.<SqlType>builder()
        .addAll(types)
        .addAll(keys.stream().map(types::get).toList())
        .add(SqlType.INTEGER)
        .build();
  }
}
