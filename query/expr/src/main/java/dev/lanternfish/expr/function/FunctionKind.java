package dev.lanternfish.expr.function;

/** Where a function may stand in a query. */
public enum FunctionKind {
  SCALAR,
  AGGREGATE,
  /** Called WITHIN GROUP. Its last parameter is the sorted value. */
  ORDERED_SET,
  WINDOW,
  /** Gives any number of rows for each row of arguments. */
  SET_RETURNING
}
