# D2. Two jobs' tables share a folder, and FOR SYSTEM_TIME AS OF gives the other table's rows
Status: fixed
Found by: an independent tester (a model), on storage and transactions
Test: `RetentionTest.twoJobsOnOneSnapshotNeverShareAFolder`

A job's new table got its folder from the job's snapshot and the table's name without its schema. Two jobs that were submitted together for `a.t` and `b.t` shared one.

The folder is now named by the snapshot, the job and the qualified name. Tables that already share a folder keep it: `AS OF` tells them apart by their ids, but `VACUUM ... RETAIN`
of one still erases the past of both. Copying one of them with `CREATE TABLE AS` parts them.
