# H11. Statements within the limits fail with a stack overflow
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `CornersTest.aLongRunOfAndsIsOneLevelDeep`

**How it showed.** 20,000 conditions joined by `AND`, or 150 `INTERSECT`s, gave XX000. The manual counts a run of `AND` as one level.

**Cause.** The scan's predicate is a chain as deep as the run is long, and is walked by recursion. So is the plan of the `INTERSECT`s.

**A fix would** loop over the conjuncts, and report an overflow that remains as 54001. None has been tried.

**The test** covers the run of `AND`.
