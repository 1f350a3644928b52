# Z3403. A query of `system.jobs` hangs in the first 2 s of a silent store
Status: fixed
Found by: an independent tester (a model), on the record of promises under faults
Test: `SilentCatalogTest.aQueryOfWhatRunsIsAnsweredThoughTheStoreHasOnlyJustGoneSilent`

Whether to do without the store was decided once, from how long it had been silent. Only a cancel also gave its own read 2 s. Now a query that names a live table does too.
It costs such a query one more read of the catalog. The test was seen to fail first.
