# Z613. A model predicate below two subqueries that can fail asks about every row, though a join keeps few
Status: open
Found by: an independent tester (a model), on the fixes of jobs, volatile functions and Iceberg folders
Test: `MovedCallsTest.aPredicateBelowTwoSubqueriesThatCanFailWaitsForAJoin`

With two correlated subqueries that cast, a statement asked about 1,000 rows, of which a join kept 20. With one such subquery it asks about 20. The rows are right.

Queries did so before. In jobs, the rule that was deleted with [Z472](fixed/Z472-settled-predicate-asks-about-every-row.md) had hidden it, by lifting such subqueries above the join. No fix was tried.

The form of [candidates first](../candidates-first.md) does not reach it, since it has no LIMIT.
