# Z1221. A volatile function that counts without an aggregate passes for a watermark
Status: fixed
Found by: an independent tester (a model), on earlier testers' fixes
Test: `VolatileFunctionsTest.aCountWithNoAggregateIsNoWatermark`, `VolatileFunctionsTest.aWatermarkMayChooseItsRowsWithASubquery`

[Z943](Z943-limit-passes-for-a-watermark.md)'s fix looked only for aggregates. With `cardinality(ARRAY(SELECT ...))` or an `EXISTS` in the function, `WHERE so_far() < cap` inserted three rows where PostgreSQL inserts two.

**Fix.** An `OFFSET` now counts as a total, and so does an `ARRAY`, `EXISTS` or `IN` subquery outside a `WHERE` or a join's condition.

That still missed a limit made of `max` and `min`, or of a subquery in the function's own `WHERE`. [Z1280](Z1280-limit-of-max-and-min.md) replaced this fix.
