# Z413. A cancel or timeout does not end a SAVEPOINT or COMMIT that writes held rows to a silent store
Status: fixed
Found by: a model that reran the finders' scripts, when [B1](B1-autosave-undoes-a-statement.md)'s ran out of time
Test: `SilentCatalogTest.writingTheRowsOfAnInsertToASilentStoreCanBeStopped`

**How it showed.** After `INSERT ... VALUES` in a transaction, with MinIO frozen, either statement waited for three minutes. Both cases of the test ran into its limit of 120 s.

**Cause.** Other statements first wait for the catalog, in a way that a cancel ends. These two need no new snapshot, so they went straight to uploading the rows on the session's thread.

**Fix.** The upload runs on another thread, and a cancel abandons it. It touches nothing of the transaction's, and the collector takes the file if it arrives.

A store that went silent in a change of metadata, or in a commit, still held the statement until [Z3881](Z3881-metadata-writes-ignore-a-cancel.md) and [Z2032](Z2032-silent-commit-ignores-a-cancel.md).
