# X2. One long value that many rows repeat fails a small join, and a few such joins end workers
Status: open
Found by: an independent tester (a model), on query execution under stress
Test: `OperatorMemoryTest.aJoinThatRepeatsOneLongValue`

**How it showed.** Half of 400,000 tickets joined one template of 100 kB, among 5,000 short ones, and the query failed with 53200. Six such queries at
once ended workers. `first_value` of a long text fails too.

**Cause.** `Matches` sizes a page of pairs by the average row, and then copies the long row up to 8,192 times with no reservation. A window's page has
no bound in bytes.

**A fix would** end each page by the real bytes of its rows. None has been tried.
