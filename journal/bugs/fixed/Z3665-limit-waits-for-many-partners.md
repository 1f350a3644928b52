# Z3665. A LIMIT no longer stops a series' left join with many partners
Status: fixed
Found by: an independent tester (a model), on the fixes of queries
Test: `ListOrderTest.aLimitStopsALeftJoinWithManyPartners`

Three years of days, left-joined to a million rows by `<=`, gave no row in 20 s under `LIMIT 3`. 0.4.0 took 0.4 s.
After the fix of [Z3222](Z3222-limit-over-a-joined-recursion.md), a short list's sort stayed, over all its pairs. A long one streamed, but sorted all pairs of a page of its rows.

A list now also streams if its left join could make over 100 million pairs. Going by the join's estimate was tried first, and timed out on a computed key. If some held key has over 256 rows, the join took left rows one at a time, and sorted nothing, which caused [Z3721](Z3721-common-key-slows-a-left-join.md).
A join that spills still sorts the pairs of its first 10,000 rows, which is part of [Z3564](../Z3564-endless-list-beside-a-large-table.md).

The test was not run without the fix, and no tester has tried the fix.
