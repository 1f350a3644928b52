# F14. An `IN` subquery that no row reaches still fails the statement
Status: open
Found by: an independent tester (a model), while reproducing a reviewer's suspicions
Test: `SpreadTest.anInSubqueryThatNoRowOfASmallTableReachesRaisesNoError`

**How it showed.** `WHERE name = 'tin' AND low IN (SELECT v::int FROM attr)` gives 22P02 though no row is `tin`. The manual says that a subquery fails
only if a row reaches it.

**Cause.** Commit ab418f15 took `onlyIfNeeded` from the semi and anti joins of `SubqueriesToJoins.filter`, and deleted this query and another from the
tests.

**A fix would** put that guard back, or test the subquery's rows as [K21](K21-rejected-row-fails-the-statement.md) describes. None has been tried.

**The test** is the deleted query. It passes with `small_table_rows = 0`, which is a plain test again, and so is the other deleted query.
