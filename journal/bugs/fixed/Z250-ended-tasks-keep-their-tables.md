# Z250. A join of many tables, alone on the cluster, fills the workers' heaps and fails
Status: fixed
Found by: an independent tester (a model), on the fixes of memory
Test: `ManyScansTest.eachJoinOfAChainLetsGoOfItsTable`

**How it showed.** A join of 16 tables on a long key failed with 53200, where it had worked before the fix of [H2](H2-many-scans-end-a-worker.md). The test
found `OutOfMemoryError` in the worker's log.

**Cause.** That fix made a task keep its layout in a field, and the layout refers to its joins. So a task that had ended kept its table, uncounted, until the
statement's last task on the node ended. The live heap rose to 390 MB while the pool stayed under 170. The first guess, that indexes are larger than
their estimate, was wrong.

**Fix.** The field is cleared once the operators exist. A driver also drops each operator as it closes it; it had kept them until its last one ended.
That costs nothing.

The same leak failed `ManyScansTest.sharedRowsThatTheirFirstReaderLeavesEarly` in a run of the whole suite. With collections forced, that query's live heap peaks at
343 MB of 348 without the fix, and at 95 MB with it.
