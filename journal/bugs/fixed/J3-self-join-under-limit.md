# J3. A view that joins a WITH query to itself under a LIMIT loses most of its rows

Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `MaterializedViewsTest.aViewThatJoinsAWithQueryToItselfUnderALimitHasAllItsRows`

The two readers of a shared fragment are equal records, so `StageInput` dealt out the join's held side as well as the other.

It now tells its inputs apart by identity. Since the fix of [J4](J4-view-passes-its-limit.md), such a view is not dealt out at
all.
