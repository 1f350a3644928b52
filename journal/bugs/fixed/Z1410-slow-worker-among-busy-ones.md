# Z1410. A slow worker is never left out while the others are busy
Status: fixed
Found by: a developer (a model), with `lanternfish bench night`
Test: `SlowWorkerTest.aStarvedWorkerIsLeftOutAndKeptOutWhereTheOthersStallToo`

Once the median worker stalled for 27% of the time, no stall was too much for another. A worker that ran 50 ms in every 500 kept its work for 200 s, and was later taken back as recovered. That night used 31% of the quota, and the analysts' p99 was 105 s.

A worker must now also run for half as long as its peers. [Slow workers](../../slow-workers.md#where-the-others-stall-too) has the figures.
