# Z2504. A write keeps one more connection to PostgreSQL for each try
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresCatalogTest.aWriteThatRunsAgainLetsGoOfItsFirstSnapshot`

A `MERGE` that lost races held 42 connections after 25 s. Snapshots were released when the statement ended, and all tries are one statement. `Rerun` now releases a try's snapshots before the next. No tester has tried the fix.
