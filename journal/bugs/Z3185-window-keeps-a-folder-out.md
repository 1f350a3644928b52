# Z3185. A folder that a window or an aggregate keeps out counts as loaded
Status: open
Found by: a developer (a model), reviewing the fix of Z2201
Test: `LaterLoadsTest.aFolderThatAWindowOrAnAggregateKeepsOutLoadsLater`

A load that holds back the newest day by `max(day) OVER ()`, or by `HAVING max(day) < ...`, records that day's files. A model's answer about the path does the same, which was only read.

The manual says so, yet it is a bug: the paths alone decide, and since [Z2201](Z2201-skipped-files-count-as-loaded.md) the equal subquery loses nothing. Rejecting rows for their content is different, and rightly counts as loading them. No fix was tried.
