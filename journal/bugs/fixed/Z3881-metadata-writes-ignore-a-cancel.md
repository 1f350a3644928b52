# Z3881. A statement that writes metadata to a silent store ignores a cancel
Status: fixed
Found by: an independent tester (a model), on the operator's tools. The manual admitted it
Test: `SilentCatalogTest.aTimeoutEndsAStatementThatWritesMetadataToASilentStore`

While the store held all writes, `UPDATE`, `TRUNCATE`, `CREATE TABLE` and `SUBMIT JOB` outlasted a cancel for the 40 s of the hold. The session's own thread sent those requests.

[Z413](Z413-held-rows-ignore-a-cancel.md) had left this, since a step that is abandoned could go on to change a transaction that has been rolled back. So now only the single request is abandoned.
Under `Impatience` it has a thread of its own. 1.5 s after a stop, the session's thread fails just where a timed-out request would have failed it. A file that arrives later is named by nothing, and is collected.
That covers the store's look-ups and new files, other buckets' look-ups and reads, and the parts of an export. A catalog's commit is exempt, since its thread may be writing for other sessions too.

**Cost.** A virtual thread for each such request of a session's statement. The test was seen to fail first.
