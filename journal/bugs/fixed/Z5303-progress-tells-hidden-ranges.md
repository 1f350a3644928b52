# Z5303. A statement's progress shows the ranges of a view's hidden values
Status: fixed
Found by: a reviewer (a model), by reading
Test: `ViewBarrierTest.aJobOverHiddenRowsShowsNoShareOfItsWork`

Progress is a share of the rows to scan, which counts hidden rows, and leaves out the files that a comparison skipped.

A statement that reads through a barrier now shows no `progress`, `seconds_left` or `buffered_bytes` in the system tables, the audit, notices, the console or the metrics. The engine still uses the figure to judge stalls and setbacks. A query's time [cannot be hidden](../../behind-a-barrier.md#progress-and-time).
