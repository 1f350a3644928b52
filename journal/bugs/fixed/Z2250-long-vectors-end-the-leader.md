# Z2250. One `INSERT` of long vectors into an indexed table ends the leader
Status: fixed
Found by: an independent tester (a model), on overload
Test: `SmallHeapTest.itFits`

The leader sampled at least 2,000 vectors, whatever their size: 524 MB in a heap of 522 MB. Each new leader tried again.

A sample now leaves out vectors of which 2,000 would take over a quarter of the heap, and its second draw keeps only the commonest length. Such rows stay unindexed, and are searched exactly. The leader still reads them at each look. No tester has tried the fix.
