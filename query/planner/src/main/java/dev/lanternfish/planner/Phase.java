package dev.lanternfish.planner;

import java.util.EnumSet;
import java.util.Set;

/** The stages of logical planning, in order. What one ensures, no later pass may undo. */
public enum Phase {
  /** Leaves fewer kinds of node: the only set operation is UNION ALL, and VALUES are plain. */
  NORMALIZE,
  /** Leaves no subquery in a term, and no join that is lateral. */
  DECORRELATE,
  /** Chooses the order and the method of joins and groups, and leaves no RIGHT join. */
  ORDER_JOINS,
  /** Leaves no model call in a term. It comes late, so that no rule moves work above a call. */
  PLACE_CALLS,
  /** Lets each LIMIT stop the calls that it reaches. */
  PACE;

  Set<Phase> earlier() {
    return EnumSet.complementOf(EnumSet.range(this, PACE));
  }
}
