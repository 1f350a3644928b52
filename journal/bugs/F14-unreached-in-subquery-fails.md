# F14. An `IN` subquery that no row reaches still fails the statement
Status: open
Found by: an independent tester (a model), while reproducing a reviewer's suspicions
Test: `CornersTest.anInSubqueryThatNoRowOfAJoinReachesRaisesNoError`, `CornersTest.anInSubqueryInsideOneThatHasNoRowRaisesNoError`; the fixed part: `SpreadTest.anInSubqueryThatNoRowOfASmallTableReachesRaisesNoError`

**How it showed.** `WHERE name = 'tin' AND low IN (SELECT v::int FROM attr)` gives 22P02 though no row is `tin`. The manual says that a subquery fails
only if a row reaches it.

**Cause.** Commit ab418f15 took `onlyIfNeeded` from the semi and anti joins of `SubqueriesToJoins.filter`, and deleted this query and another from the
tests.

**Fixed.** The guard is back, and the deleted query, which failed with 22P02, passes. It reads the outer table a second time, up to its first row that passes, and only if the subquery divides or parses text.

**Open.** An independent tester (a model) then showed the same error where the outer rows come from a join, a `HAVING` or an earlier `IN`. So does a nested total that uses the outermost row, where the subquery between has none. The guard is set only over a filtered scan.
PostgreSQL fails on the first of the test's queries too, but the manual promises more. Rows that a model rejects are [K21](K21-rejected-row-fails-the-statement.md)'s.

**What failed.** Commit d7336885 set the guard over any rows that a filter or a join may leave empty, and the test's four queries passed. But the guard's copy of a view's joins and aggregates ran without the
reader's `WHERE`, so ordinary queries failed or did not end ([Z480](fixed/Z480-view-runs-on-rows-its-reader-drops.md)). That was worse, and it is undone. A fix has to copy the outer rows after those filters have come down.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.
