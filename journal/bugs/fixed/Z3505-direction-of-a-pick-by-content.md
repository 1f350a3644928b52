# Z3505. A subquery that picks files by their content can be taken for the wrong direction
Status: fixed
Found by: an independent tester (a model), on the fixes of Z3620 to Z3627
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Under `ts <= ALL (...)` or `NOT EXISTS`, the backlog was recorded, as in 0.4.0. `ORDER BY now() - ts LIMIT 1` was taken for the oldest, so each repeat loaded an older file, which 0.4.0 did not.
Paths and content had separate rules, and each guessed where it could not tell.

One rule now reads the direction from the statement: see [the design](../../files-that-count-as-loaded.md). The tests were seen to fail first. Taking every unknown direction for a backlog had been tried, and caused Z3700 and Z3701.

**Cost.** A pick with no direction, or with both, fails with 0A000 once a file loses by it. That includes `ORDER BY count(*) LIMIT 1`, which happened to work through a backlog.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
