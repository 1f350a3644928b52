package dev.lanternfish.planner.load;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** Why recording a file might lose its rows, while leaving it new might load them wrongly. */
enum Doubt {
  DIRECTION(
      "it loses to other new files, but not plainly to older or to newer ones; pick files by one min() or ORDER BY of a column to load the others later, or by one max() or ORDER BY ... DESC to skip them"),
  COPIES(
      "earlier files have the keys of all its rows, with other values; drop such rows by DISTINCT ON, row_number() = 1 or NOT EXISTS on the target, or load them later by picking whole files, as in filename IN (SELECT min(filename) ... GROUP BY key)"),
  CLAUSES(
      "other tables choose among the clauses of the MERGE by its path; test whether a file is ready in the WHERE of the source, and compare its kind with constants"),
  SUMMED(
      "another table keeps its rows out, but its values are written too; put that test in a WHERE right at the call, or compare the path with constants"),
  ANSWER(
      "one condition tests both its path and an answer that is not stored; test the path in a condition of its own, joined by AND, or load the rows into a table first");

  private final String advice;

  Doubt(String advice) {
    this.advice = advice;
  }

  SqlException about(String uri) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "only_new cannot tell whether \"%s\" is to load later: %s".formatted(uri, advice));
  }
}
