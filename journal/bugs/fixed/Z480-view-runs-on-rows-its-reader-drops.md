# Z480. A view with a subquery joins and aggregates rows that its reader's `WHERE` drops
Status: fixed
Found by: an independent tester (a model), on the planner's fixes
Test: `CornersTest.aViewWithASubqueryComputesNothingForRowsThatItsReaderDrops`, `CornersTest.aViewWithASubqueryJoinsOnlyTheRowsThatItsReaderKeeps`

**How it showed.** A view joins on `v::int` and has a subquery with a cast. Reading only its rows that hold numbers gave 22P02, as did a view with `HAVING sum(v::int) > 0`. One row of a costly join was cancelled
after 20 s (57014). PostgreSQL answers all four of the tests' queries.

**Cause.** The second fix of [F14](../F14-unreached-in-subquery-fails.md), d7336885, let `Gate` copy outer rows that come from joins and aggregates. The copy is a shared query with a limit, which the reader's filter never enters.

**Fix.** That fix is undone: under a mere `WHERE`, only a filtered scan is copied. No narrower rule was tried.

**Cost.** F14 is open again.
