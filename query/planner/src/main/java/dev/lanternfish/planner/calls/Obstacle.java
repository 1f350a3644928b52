package dev.lanternfish.planner.calls;

/** Why a LIMIT cannot stop the calls below a node. */
public enum Obstacle {
  SORTED_BY_ANSWERS(true, "%s needs the answers"),
  GROUPS(true, "GROUP BY, DISTINCT or an aggregate needs the answers"),
  GROUPING_SETS(false, "GROUPING SETS needs the answers"),
  WINDOW(false, "a window function needs the answers"),
  FIRST_OF_EACH_GROUP(false, "each group's first rows are wanted"),
  SORTED_BY_OTHER_SIDE(false, "%s starts with the other side of a join"),
  HELD_SIDE(false, "a join needs all of this side before its first row"),
  LARGE_SIDE(false, "a join's other side is too large to hold in one place"),
  OFFSET(false, "an OFFSET in another order lies between"),
  UNION(false, "the branches of a union run side by side"),
  RECURSION(false, "a recursion runs each round whole"),
  SHARED_ROWS(false, "its rows are computed once for several readers");

  private final boolean excused;
  private final String text;

  Obstacle(boolean excused, String text) {
    this.excused = excused;
    this.text = text;
  }

  /**
   * Whether the promise on LIMIT allows every row to be asked about. Any other obstacle is a bug.
   */
  public boolean isExcused() {
    return excused;
  }

  /** Takes the clause that wants the rows in an order. */
  public String describe(String clause) {
    return text.replace("%s", clause);
  }
}
