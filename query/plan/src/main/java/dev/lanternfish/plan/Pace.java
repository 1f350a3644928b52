package dev.lanternfish.plan;

/**
 * Whether a node asks only for the rows that a {@link Limit} further up still lacks. The nodes
 * between them stream, and all run in one driver of one task.
 */
public enum Pace {
  NONE,
  /** It has no more rows under way than are lacking, unless it drops rows itself. */
  EXACT,
  /** A node above may drop rows, so it may run ahead by the slack of the LIMIT promise. */
  AHEAD
}
