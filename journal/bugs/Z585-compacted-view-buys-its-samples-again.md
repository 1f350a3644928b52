# Z585. After VACUUM or OPTIMIZE of a materialized view, its refresh buys all samples again
Status: open
Found by: an independent tester (a model), as a lead that a reviewer (a model) then reproduced
Test: `MaterializedViewsTest.aViewKeepsItsSamplesWhenItIsCompacted`

A view over 25 rows, with a model above temperature 0, had been refreshed once. After `VACUUM` or `OPTIMIZE` of the view, its next refresh made 25 calls and changed its values. Without that step it made none.
At temperature 0 the refresh is in full too, but makes no call. `EXPLAIN REFRESH` says that it will be in full.

`Refresh.earlier` keeps a piece only while all its files are in the table, and compaction merges the files of different pieces. Compacting each piece's files apart, and rewriting the list of pieces in that commit, would cure it. No fix was tried.
