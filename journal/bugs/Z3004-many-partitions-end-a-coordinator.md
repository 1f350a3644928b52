# Z3004. A write into thousands of partitions ends its coordinator
Status: open
Found by: an independent tester (a model), on large writes
Test: `SmallHeapTest.aWriteOfManyFilesFits`

A first load of 35,040 rows of 62 columns into 17,520 hourly partitions ran a coordinator of 1,200 MB out of memory. As a job, it ended each coordinator in turn. Ten smaller statements load the same rows.

One cause is that the coordinator decodes the descriptions of all new files at once, at about 400 bytes a column. The test shows that part.

**What was tried.** Three changes together: adding the files over several versions of about 800 each, dropping their bounds in `Table.scatteredFiles`, and claiming heap for the descriptions in `StrategyRunner.collect`.
The test then passed, but the tester's case still ended the coordinator: twice as a statement, and four times in one job. So there is another cause, which was not found, and the changes were left out. A fix must be checked on that case too.

`Takeovers` also does not count how often a job has lost its coordinator.
