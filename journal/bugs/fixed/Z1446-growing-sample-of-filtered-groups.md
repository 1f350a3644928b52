# Z1446. A growing sample asks about groups whose keys an outer filter drops

Status: fixed
Found by: a developer (a model), on estimates
Test: `EstimatesTest.aGrowingSampleSkipsTheGroupsWhoseKeysAnOuterFilterDrops`

With `HAVING region = 'r1'` over five regions, it took 2,865 calls where the same `WHERE` took 611. `EXPLAIN` priced all five for any estimate. `NarrowStrata` now repeats such a condition below the aggregate. Z1448 has what is left.
