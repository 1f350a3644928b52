# Z4463. A materialized view replaces its random answers about a correlated UNION or INTERSECT
Status: fixed
Found by: an independent tester (a model), on the fix of Z4201
Test: `RandomAnswersOfViewsTest.anAnswerAboutACorrelatedUnionIsKept`, `RandomAnswersOfViewsTest.eachRowOfAGeneratedViewKeepsAnAnswerOfItsOwn`

What [Z4201](Z4201-view-replaces-random-answers-of-subqueries.md) leaves, and the same in 0.4.0. Each refresh bought and replaced all six answers, though no table had changed. `UNION ALL`, `DISTINCT` and `GROUP BY` keep theirs.

By the code, the origin of such a row is all of the set's columns, among them the outer row's number, which differs between runs. Only a grouping swaps that for the lasting digest.

**Fix.** With [one key for all random answers](../../one-key-for-random-answers.md), the outer row's origin enters the key before the subquery is decorrelated, so no row number ever does. An older view buys these answers one last time.
