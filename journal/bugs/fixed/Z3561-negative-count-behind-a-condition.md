# Z3561. A negative count with no rows is no error where something may spare its subquery
Status: fixed in the manual, since it is no wrong answer
Found by: a developer (a model), fixing Z3220
Test: `NegativeCountsTest.aCountOfNoRowsFailsOrGivesNoRows` and `soDoesOneThatIsLookedUp`, and `MovedCallsTest.aNegativeCountOfARowThatAModelAcceptsFailsOnlyIfItsSubqueryHasRows`

`CheckRowCounts` tests a count early only where its query is sure to run. Behind a model predicate, a join, a condition or another LIMIT, a negative count fails only if there is a row to limit.
Testing those early failed queries for rows that are left out, in two of six cases when [Z1320](Z1320-negative-count-of-an-empty-subquery.md) was fixed.

**PostgreSQL's error depends on its plan.** On 17.10, one join gave 9 rows by default, and failed under `join_collapse_limit = 1`. An `ORDER BY id LIMIT 1` failed with a sort, and gave its row with an index.
So the aim is to fail only where every plan must run the subquery.

**Tried and undone** (commit a494b0ef). An outer row with a negative count was kept though it had no partner: an inner join became a left join, and a semi join a mark join. It passed the conditions on the subquery's columns, met all others, and failed the statement if it was left. A count that is looked up was also tested below a condition, a LIMIT or a left join.

That raised the missing error in 37 of the tests' cases, but later passes could no longer move conditions across the join. Right queries paid more ([Z4440](Z4440-negative-count-rule-costs-calls.md)) or failed ([Z4441](Z4441-lateral-on-does-not-spare-a-count.md)). Both are worse than the missing error, so all of it was undone. The test of looked-up counts went too, though no fault was shown in it.
Another attempt should test the counts after conditions and calls have their places, and leave the kinds of joins alone.

**Kept.** The tests found the opposite fault: `LATERAL (SELECT * FROM (... LIMIT n) l WHERE n > 0)` failed for a negative `n`, where PostgreSQL gives rows. A count is no longer tested early below a condition on the outer row or a `LIMIT 0`. No release had that fault.
The cost: if such a condition lets the negative count through, as `n < 1` does, it too fails only if there is a row to limit.

**It is no wrong answer.** Any count of no rows gives no rows, so only an error is missing. The manual lists it among the [differences from PostgreSQL](../../../docs/reference/sql.md#differences-from-postgresql). The tests now require PostgreSQL's error, or its rows under `greatest(n, 0)`.
