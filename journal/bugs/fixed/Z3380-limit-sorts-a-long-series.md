# Z3380. A LIMIT no longer stops a long series
Status: fixed
Found by: an independent tester (a model), on the fixes of views and queries
Test: `ListOrderTest.aLimitStopsALongSeriesBehindASubquery`

The first free slot up to the year 9999 took 0.1 s on 0.4.0, and was cancelled at 20 s after [Z2408](Z2408-limit-over-a-long-list.md). That fix sorts short lists, and the estimator guesses ten rows for any series but one of two constant integers.

`ListedRows` now computes the length from a constant end, for any type and step. A computed start counts as zero. Taking every unknown length for endless was rejected, so [Z3199](Z3199-series-with-a-computed-end.md) needed a fix of its own.
The test's six cases were seen to fail first. No tester has tried this second fix.
