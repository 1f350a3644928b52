package dev.lanternfish.plan;

/**
 * Which rows a join puts out. Only the planner makes those after FULL, and only a physical plan has
 * RIGHT_SEMI, RIGHT_ANTI and IN_MARK.
 */
public enum JoinKind {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** LEFT, but a second match for a left row fails with 21000, as a scalar subquery does. */
  SINGLE,
  /** The left rows that have a match, once each. */
  SEMI,
  /** The left rows that have no match. */
  ANTI,
  /** The right rows that have a match, once each. */
  RIGHT_SEMI,
  /** The right rows that have no match. */
  RIGHT_ANTI,
  /**
   * Each left row and a boolean: the three-valued OR of the residual over the right rows with equal
   * keys. So it is true on a match, else NULL if the residual was ever NULL, else false.
   */
  MARK,
  /**
   * Each left row and the value of {@code left key IN (right keys)}. There is one key and no
   * residual, and each task has all the right rows. It is false if there are none, else true on a
   * match, else NULL if the left key or any right key is NULL, else false.
   */
  IN_MARK;

  /** Whether it puts out the left columns and then the right ones. */
  public boolean putsOutPairs() {
    return switch (this) {
      case INNER, LEFT, RIGHT, FULL, SINGLE -> true;
      case SEMI, ANTI, RIGHT_SEMI, RIGHT_ANTI, MARK, IN_MARK -> false;
    };
  }

  public boolean keepsEveryLeftRow() {
    return switch (this) {
      case LEFT, FULL, SINGLE, MARK, IN_MARK -> true;
      case INNER, RIGHT, SEMI, ANTI, RIGHT_SEMI, RIGHT_ANTI -> false;
    };
  }
}
