# H3. A statement with over 15 large scans waits for ever while anything else is open
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `AdmissionTest.aUnionOfLargeScansRunsBesideACursor`

**How it showed.** A union of 24 scans takes 4 s alone. Beside one idle cursor or one small job it stayed `queued`, with 2 MB of the pool in use.

**Cause.** Its minimum is larger than the pool, so it is admitted only when nobody else holds a byte.

**Before the fix** the test timed out with the statement `queued`.

**Fix.** That of [H2](H2-many-scans-end-a-worker.md): no statement needs more than 35% of a pool to start.
