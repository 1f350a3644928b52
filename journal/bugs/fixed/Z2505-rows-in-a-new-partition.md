# Z2505. Rows that move to a new partition of PostgreSQL are missed
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresSnapshotTest.aChangeBeforeAnyOneQueryLosesAndAddsNoRow`

14 of 228 counts were short. The partitions were listed before the export, so one that was attached in between was filtered out. They are now listed again afterwards, and the export is repeated if they differ. See [the design](../../outside-identity.md). An independent tester (a model) found no regression, but did not try the first trigger.
