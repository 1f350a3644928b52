# Z472. A job's model predicate beside a subquery asks about every row, though a join keeps few
Status: fixed
Found by: an independent tester (a model), on the fixes of races and replays
Test: `MovedCallsTest.aJobsPredicateBesideASubqueryWaitsForAJoinAboveItsGroups`

A job with `ai_filter` and a `NOT EXISTS` that casts, below a group and a join, asked about 2,000 texts. The same write outside a job asks about 20, as the job did before. The rows are right.

The fix of [Z382](Z382-predicate-runs-twice-under-a-subquery.md) caused this. It shared the rows that pass the predicate, and no join's keys can narrow shared rows. The subquery is lifted above a plain join, but not through a group, `DISTINCT`, a union
or the right side of a left or semi join.

That rule is deleted, since Z382 is now fixed in the scheduler. No release had it.
