# H11. Statements within the limits fail with a stack overflow
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `CornersTest.aLongRunOfAndsIsOneLevelDeep`, `CornersTest.setOperationsMayBeNestedUpToTheLimit`

**How it showed.** 20,000 conditions joined by `AND`, or 150 `INTERSECT`s, gave XX000. The manual counts a run of `AND` as one level.

**Cause.** The scan's predicate is a chain as deep as the run is long, and is walked by recursion. So is the plan of the `INTERSECT`s.

**Fix.** The scan's test of file names loops over the conjuncts. A node's threads have 4 MB of stack, of which only the part that is used takes memory. An overflow that
remains is reported as 54001. Both statements had failed with "XX000 ERROR: internal error: java.lang.StackOverflowError".
