# Z2507. `LIMIT 1` from a lake's table of 100,000 files ends the coordinator
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `SmallHeapTest.itFits`

Every file was listed with the bounds of all 40 columns. A table that is too large to cache is now listed without statistics, within a `Heap.Claim`. If few files pass the filter, it is listed again with those of the columns that are read.

So such a table's manifests are decoded twice, or its planner goes without bounds. Neither cost was measured. No tester has tried the fix.
