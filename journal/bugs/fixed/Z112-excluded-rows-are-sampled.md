# Z112. Rows that `CASE`, `FILTER` or a `HAVING` on a `ROLLUP` key exclude are sampled
Status: fixed
Found by: an independent tester (a model), on the fixes of the planner and of definitions
Test: `CallCountTest.makesTheStatedCalls` (samples.calls)

The fixes of [M4](M4-one-sample-drawn-several-times.md) and [M3](M3-rollup-draws-for-each-set.md) caused it: 200 calls where there had been 10 and 20.

`NameTestedSamples` named a sample, and so took it for every row, even if the filter tested it under OR or CASE. It now names only those that every passing row has.
Samples had moved below `Rel.Expand`, and conditions on its keys stayed above. `PushDownFilters` now drops beforehand the rows that no grouping set keeps. It does not
if that condition would be too large to copy, as with a wide CUBE.
