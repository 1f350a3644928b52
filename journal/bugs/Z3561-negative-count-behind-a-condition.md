# Z3561. A negative count with no rows is no error where something may spare its subquery
Status: open
Found by: a developer (a model), fixing Z3220
Test: `MovedCallsTest.aNegativeCountOfARowThatAModelAcceptsFailsThoughItsSubqueryHasNoRows`

`CheckRowCounts` tests a count early only where its query is sure to run. Behind a model predicate, a join, a condition or another LIMIT, a negative count fails only if there is a row to limit.

Testing those early failed queries for rows that are left out, in two of six cases when [Z1320](Z1320-negative-count-of-an-empty-subquery.md) was fixed. That is worse than the missing error. A fix would carry outer rows with no partner past all that drops rows, and test them there.
