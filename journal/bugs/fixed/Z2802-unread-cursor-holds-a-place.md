# Z2802. A cursor that was never read holds its group's place
Status: fixed
Found by: an independent tester (a model), on resource groups and restarts
Test: `ResourceGroupsTest.aPortalThatWaitsForItsClientHoldsNoPlace`

A cursor whose estimate had made its calls at `DECLARE`, or a half-read `EXPLAIN ANALYZE`, kept a colleague's job queued.

A plan counted as unread only after its first page, and a statement that had made calls was never idle. Now a plan is unread from its start, and any statement with no plan for 3 s [is idle](Z2800-queued-queries-take-turns-for-ever.md). Its test was not seen to fail before the fix. No tester has tried the fix yet.
