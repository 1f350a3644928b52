package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** Where an expression stands, which decides the kinds of function that it may call. */
enum Clause {
  SELECT("the select list"),
  HAVING("HAVING"),
  WINDOW("window definitions or window function arguments"),
  GROUP_BY("GROUP BY"),
  WHERE("WHERE"),
  JOIN("JOIN conditions"),
  FROM("functions in FROM"),
  AGGREGATE("the arguments of an aggregate function"),
  VALUES("VALUES"),
  LIMIT("LIMIT or OFFSET"),
  ASSIGNMENT("assignments"),
  RETURNING("RETURNING"),
  DEFAULT("DEFAULT expressions"),
  POLICY("policy expressions"),
  FUNCTION_BODY("a function's expression");

  private final String description;

  Clause(String description) {
    this.description = description;
  }

  /** Whether it is evaluated for each group, if the query has groups. */
  boolean followsGrouping() {
    return this == SELECT || this == HAVING || this == WINDOW;
  }

  SqlException refuse(SqlState state, String functions) {
    return new SqlException(state, functions + " are not allowed in " + description);
  }
}
