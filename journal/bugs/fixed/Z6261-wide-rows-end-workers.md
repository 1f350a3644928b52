# Z6261. Thirty queries with calls about rows of 6 MB end workers
Status: fixed
Found by: an independent tester (a model), at the system's limits
Test: `MemoryTest.manyQueriesAboutRowsOfMegabytesRunOrFailAlone`

Thirty queries each asked about nine texts of 6 MB. Workers of 1 GB ran out of heap and exited, in four runs of five. The test stalls the gateway, so that nothing drains by luck.

**Cause.** Each operator takes one row however wide, and counted it only afterwards. Nothing stopped the scans for that. An array of 6 MB also takes 8, in the collector's regions.

**Fix.** Three parts, from the first that acts:
- Before it decompresses a page, a scan reserves it and two copies of a wide value, in whole regions. It waits there if the pool refuses, and gives up its reader after 50 ms of being held up while others wait.
- The pool knows what operators have taken in large steps without asking. Once that passes 30% of it, scans of wide rows wait, except those of the statement that holds the most. Statements with calls count apart from others. A scan goes on after 30 s, since two statements could wait for each other on two nodes.
- An operator that is given a row of over 1 MB first looks whether the heap has room for its copies, beside those that other threads are making. If not, its statement fails alone with 53200. This covers rows from any source, and those that arrive from other nodes.

Sizing a statement's minimums by its table's widest row was not possible: a manifest has only compressed sizes, and these texts compress to almost nothing.

**Cost.** Such queries take turns. All thirty of the finder's ended rightly in 50 s, on a busy machine, with a gateway that took 5 s.
