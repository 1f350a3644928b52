# F16. One write that fills the store leaves it full for a day
Status: fixed
Found by: an independent tester (a model), reproducing a reviewer's suspicions
Test: `CollectorTest.aTableThatWasNeverCommittedFreesItsSpaceAtOnce`

A failed `CREATE TABLE AS` left its files for the daily collection, and no `VACUUM` can name a table that was never made.

A transaction that ends without a commit now deletes the folders of the tables that it made, in the background. It deletes nothing after 08007, when they may be a table's,
and nothing of a job, whose next run uses them. The files of a failed write to an existing table go at `VACUUM ... RETAIN`, as they did before.

`LongRunTest` took such a table's files as its example of garbage that waits a day. It now uses a rolled-back insert into an existing table.
A reviewer (a model) saw that this left a crashed transaction's folder untested, so `CollectorTest` has that case.
