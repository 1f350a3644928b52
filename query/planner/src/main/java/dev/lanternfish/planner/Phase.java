package dev.lanternfish.planner;

/** The stages of logical planning, in order. What one ensures, no later pass may undo. */
public enum Phase {
  /** Leaves fewer kinds of node: the only set operation is UNION ALL, and VALUES are plain. */
  NORMALIZE,
  /** Leaves no subquery in a term, and no join that is lateral. */
  DECORRELATE,
  /** Chooses the order and the method of joins and groups. */
  ORDER_JOINS,
  /** Leaves no model call in a term. It comes late, so that no rule moves work above a call. */
  PLACE_CALLS,
  /** Lets each LIMIT stop the calls that it reaches. */
  PACE
}
