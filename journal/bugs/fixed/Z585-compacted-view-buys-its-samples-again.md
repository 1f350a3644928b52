# Z585. After VACUUM or OPTIMIZE of a materialized view, its refresh buys all samples again
Status: fixed
Found by: an independent tester (a model), as a lead that a reviewer (a model) then reproduced
Test: `MaterializedViewsTest.aViewKeepsItsSamplesWhenItIsCompacted`

A view over 25 rows, with a model above temperature 0, had been refreshed once. After `VACUUM` or `OPTIMIZE` of the view, its next refresh made 25 calls and changed its values. Without that step it made none.
At temperature 0 the refresh is in full too, but makes no call. `EXPLAIN REFRESH` says that it will be in full.

`Refresh.earlier` keeps a piece only while all its files are in the table, and compaction merges the files of different pieces.

**Fix.** `OPTIMIZE` and `VACUUM` leave such a view's files apart, with a notice. Compacting each piece by itself would gain little, since a piece is one task, which mostly writes one file for each partition. Compacting the view's source is [Z781](Z781-rewritten-rows-lose-their-random-answers.md).
