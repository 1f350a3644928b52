package dev.lanternfish.sql;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** The largest statement that is accepted. Anything beyond is refused before it is planned. */
public final class StatementLimits {
  public static final int MAX_CHARACTERS = 32 * 1024 * 1024;
  public static final int MAX_TOKENS = 1_000_000;

  /** Levels of expressions, subqueries, joins and views. It bounds all recursion on a statement. */
  public static final int MAX_DEPTH = 200;

  /** Expressions in a statement once its views, CTEs and repeated operands are written out. */
  public static final int MAX_TERMS = 1_000_000;

  /** Tables and subqueries in FROM clauses, counted in the same way. */
  public static final int MAX_RELATIONS = 2_000;

  public static final int MAX_COLUMNS = 1_664;
  public static final int MAX_PARAMETERS = 65_535;
  public static final int MAX_GROUPING_SETS = 4_096;

  private StatementLimits() {}

  public static void check(long actual, int limit, String what) {
    if (actual > limit) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a statement may have at most " + limit + " " + what);
    }
  }

  public static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a statement may be nested at most " + MAX_DEPTH + " levels deep");
    }
  }
}
