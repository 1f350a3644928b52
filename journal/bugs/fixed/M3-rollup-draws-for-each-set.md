# M3. A ROLLUP over samples or `random()` does not add up
Status: fixed
Found by: an independent tester (a model), on where model calls are placed
Test: `DialectTest.cornersAgree` (draws.sql), `CallCountTest.makesTheStatedCalls` (samples.calls)

`Rel.Expand` repeats each row for each grouping set, and the aggregates' inputs were evaluated above it. So each set saw another draw, and paid for it.
`LowerAggregates` now computes every input that draws, in a subquery too, below the `Expand`. The repeated rows carry one more column for each.
