# X3. A GROUP BY whose groups grow after they are made never spills, and ends workers
Status: fixed
Found by: an independent tester (a model), on query execution under stress
Test: `OperatorMemoryTest.groupsThatGrowAfterTheyWereMade`, `AggregationTest.groupsThatGrowAfterTheyWereMadeSpillBesideOtherCalls`

**How it showed.** A pivot with `max(CASE ...)` read 300,000 short rows and then as many of 4 kB. It filled the heap in 8 of 10 tries, and sometimes
ended the workers.

**Cause.** Once memory is refused, `Aggregation.add` spills only the rows of new groups. Those that it holds go on growing, and their size is merely
recorded.

**Before the fix** the first test got 53200. The second checks the merged results, and was right before as well.

**Fix.** When memory is refused and the held groups have grown by another eighth, each call that grew hands its states to a sorter, keyed by the group's
number, and starts afresh. The states are merged as each range of groups is put out. Sending them to the overflow partitions, as first suggested, would not
work beside a call with `DISTINCT` or an order, which has no partial state.

**Cost.** Such a query writes its states to disk. Groups that do not grow are treated as before.
