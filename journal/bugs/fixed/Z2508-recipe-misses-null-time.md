# Z2508. The recipe for following a table misses a row whose `updated_at` was NULL
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresCatalogTest.theManualsMergeFollowsARowThatHadNoTime`

The manual's `MERGE` compared the times with `<>`. It now uses `IS DISTINCT FROM`. The test runs the manual's own text, and was not run before the fix. No tester has tried the fix.
