# Z3201. A commit is acknowledged though its entry is on only half of MinIO's drives
Status: fixed
Found by: the developers (a model), cutting off PUTs after the fix of Z2000
Test: `LogSafetyTest.aTornEntryThatWasReadOutlastsItsDenialAndARival`, `CutWritesTest`

**How it showed.** On a MinIO of four drives, 2,404 cut PUTs of log entries made statements and logins fail with 58P01, for three entries that had been committed.
In the generated test, a rival also won such an entry's key, which forked the log or lost an acknowledged commit: 15 of 16 seeds failed. That was not seen on real processes.

**Cause.** A cut PUT can leave an object on two drives of four, and MinIO then finds it for some requests only. The retry got a 412, read its own entry, and went on. [The measurement](../../two-heads.md#what-went-wrong-on-the-way).

**Fix.** Whoever raises the head over an entry whose PUT it did not see succeed first stores a spare, named by the entry's id. A commit has won only if the head names its entry, and a denied or overwritten entry is put back from its spare.

**Not chosen.** Writing the entry again, as files are. Its writer may already have had its 200, and a reader that is killed in that overwrite would destroy an acknowledged commit.

An independent tester (a model) saw, by reading, that a backup's inventory had the same flaw. It is now written again (`BackupTest.anInventoryWhoseWriteWasCutOffIsWrittenAgain`).

**Not looked into.** The other users of put-if-absent, such as the leader's ledgers and answers' manifests, may meet torn objects too. A node that is started on a copy of a store with a torn entry puts that back before it refuses the copy.
