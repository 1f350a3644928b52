# Z401. A stalled commit counts for a time at which readers did not see it

Status: fixed
Found by: a lead of an independent tester (a model), on commits
Test: `RetentionTest.aStalledCommitDoesNotCountForATimeAtWhichAReaderMissedIt`, `CatalogTest.allWhoReadOrWriteAtOnceAgreeOnWhenEachCommitTookEffect`

**How it showed.** A relay held one coordinator's `DELETE` on its way to MinIO. A second later, another coordinator counted 10 rows. `AS OF` that
moment then gave 2. The test failed likewise. Two readings `AS OF` one time did agree, since [T3](T3-as-of-changes-later.md), but a plain reading did not.

**Cause.** A commit's time was its entry's stamp, which is taken before the entry is sent. An outage could back-date it by a minute.

**Fix.** Nobody acts on an entry until `catalog/head` has been raised over it, by its writer or by a reader. The raise now stores the time. That is read after
the entry has landed and before anyone has seen it, so it agrees with every read. The next entry copies it, since the head keeps only the last. A commit
counts from the later of that time and its stamp, so that a reader with a slow clock cannot move it back. T3's empty entry is no longer needed, and is gone.

The store's own time for the object was rejected: S3 gives whole seconds, and a directory gives the time at which the file was written, not linked.

**Cost.** No request to commit, and one more read for each commit that `AS OF` walks past. The head and the entries gain an optional field. A reader whose clock is
ahead can date another coordinator's commit later by that much. Commits of earlier releases keep their stamps.
