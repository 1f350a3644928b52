# Z3002, Z3003. The clean-up takes what a statement of over a day still needs
Status: fixed
Found by: an independent tester (a model), on long runs and proxies
Test: `LeftoversTest.aStatementThatStillRunsKeepsItsViewsAnswersAndRows`, `ViewFilesTest.aViewCannotCommitAnswersThatWereCollected`

A `CREATE MATERIALIZED VIEW` that ran for 25 hours committed, but its answers had been erased and their generation retired. It then bought all of them again at each full refresh.
A long `REFRESH` lost its staged rows, and a waiting job its proxy, and both failed with 58P01. Each time, a day's age was taken to prove that nobody needed the thing.

`Leftovers` now asks the coordinators what they run, and counts ages only up to the start of the oldest such work. So a dropped view's answers can stay that much longer.
A transaction that is left idle for a day still loses its new view's answers, but its commit now fails with 40001. The sparing of proxies has no test of its own.

The tests above were not run without the fix, and no tester has tried to break it yet.
