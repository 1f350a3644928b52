package dev.lanternfish.plan;

/**
 * Skips the first {@code offset} rows of its task's input and passes the next {@code count}. Then
 * it closes all that feeds it, in other fragments too.
 */
public record Limit(PlanNode input, long offset, long count) implements PlanNode.SameColumns {
  public static final long ALL = Long.MAX_VALUE;
}
