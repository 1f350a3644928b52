# Z2032. A cancel does not end a statement whose commit meets a silent store
Status: fixed
Found by: an independent reviewer (a model), in what [Z413](Z413-held-rows-ignore-a-cancel.md) admits
Test: `SilentCatalogTest.aTimeoutEndsAStatementWhoseCommitMeetsASilentStore`, `SilentCatalogTest.aCommitThatWasLeftIsSettledAndOneThatWaitedBehindItIsNeverMade`

The session's own thread wrote the log's entry, or waited for the thread that did. It ended only when the requests timed out, after a minute or more.

**Fix.** The commit has a thread of its own (`ClientCommit`). After a cancel it may send no further entry, and has 1.5 s to give its true outcome. Then the session leaves it, with the staged files.
If it had sent an entry, the client gets 08007, and every coordinator's next read [settles it](K28-unknown-commit-stays-unsettled.md). Otherwise the client gets the cancel's own error, and the write never appears.

Interrupting the thread was no option: it may be writing one entry for many sessions.

**Cost.** A cancelled commit that takes over 1.5 s more gives 08007, where it gave its outcome late. The first test failed before the fix.
