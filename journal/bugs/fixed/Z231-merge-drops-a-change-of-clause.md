# Z231. A MERGE job drops its change when another writer moves the row to its DELETE clause

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobFailsRatherThanDropItsOwnChangeOrAnothers`

With the staging table emptied, the job neither updated nor deleted the row, and committed, as it did in the test. [Z78](Z78-moved-job-reads-emptied-source.md)'s fix did not take a
contested deletion for the successor of a lost update. That rule was older than the join key, which does its work better.

Any contested update or deletion with the key now fails the job with 40001.
