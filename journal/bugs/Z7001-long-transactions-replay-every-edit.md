# Z7001. A transaction of thousands of definitions is slow, and can end its coordinator, if others commit meanwhile
Status: open
Found by: an independent tester (a model), trying to break the fix of Z6256
Test: `LargeEditsTest.soDoesEachStatementOfATransactionWhileOthersCommit`, for the replay

Beside a feed, about 1,500 `CREATE TABLE`s in one transaction ran a coordinator of 900 MB out of memory. The first 100 `DROP TABLE`s of one took 46 s, in a catalog of 3,000 tables.

**Cause.** Under read committed, each statement that finds a newer catalog makes all the transaction's earlier edits again, on a new view. The edit of a `CREATE` kept its statement's view, so n of them held n views. Each edit of a `DROP` lists all relations.

The edit of a `CREATE` now keeps only the ids of its roles. The same coordinator then took 3,000 in 68 s, beside the feed, in one run. Other statements' edits were not checked for that, and the replay is still quadratic. One statement that drops many tables is not affected.
