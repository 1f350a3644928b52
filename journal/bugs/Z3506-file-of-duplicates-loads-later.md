# Z3506. A file of nothing but rejected duplicates loads in the next run
Status: open
Found by: an independent tester (a model), on the fix of Z3185
Test: `FilteredLoadsTest.aLaterFileOfOnlyDuplicatesCountsAsLoaded`

A load keeps each id's first file by `min(filename)` or `rank() = 1`, or its preferred one by `rank()` over `stage = 'final' DESC`. A file whose rows all lose stays new, and the next run loads it. 0.4.0 recorded it.

It has the form of a backlog for each tenant, which recording would lose: see [the design](../files-that-count-as-loaded.md). `DISTINCT ON` and `row_number() = 1` are known to remove duplicates, and are right. No further fix was tried.
