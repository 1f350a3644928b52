package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * A leaf in a part of the nearest {@link Recursion}: the rows of some of its inputs.
 *
 * @param sources each is {@link #LAST_ROUND}, n for the nth invariant, or -n for the nth part
 */
public record RoundSource(List<Integer> sources, List<SqlType> types) implements PlanNode {
  public static final int LAST_ROUND = 0;

  @Override
  public List<PlanNode> inputs() {
    return List.of();
  }
}
