# Z5470. A match with the target that has no key drops a whole load
Status: fixed
Found by: an independent tester (a model)
Test: `FilteredLoadsTest.theTargetHasARowOnlyUnderAnEqualKey`

`NOT EXISTS` against the target passed for "the target has this row", whatever its condition. `NOT EXISTS (SELECT FROM t)` in an outer query, or the slip `WHERE id = id`, dropped every row and recorded the files.
So did a watermark, `t.at >= n.at`, for each late row. A `LEFT JOIN` and a `MERGE` had the same gap. The condition must now hold an equality between the two rows, in each of its alternatives, or the load needs `may_drop_rows`.
