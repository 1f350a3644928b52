# Leads on jobs and commits

Each was a suspicion from reading. Those that repeated have entries in [bugs/](bugs/).

| lead | what was tried | what was seen |
|---|---|---|
| A job's `AS OF` a future time is not pinned | A job was cancelled, and resumed after that time | It read later rows: [Z180](bugs/fixed/Z180-job-reads-a-time-after-its-submit.md) |
| A deleting job meets a new target with a dropped or temporary source's old rows | A row was added to both tables during a sync | It was deleted: [Z138](bugs/fixed/Z138-dropped-source-deletes-new-rows.md) |
| Stale pieces, when a new column of the target is dropped and added again between tries | `RebindingTest.aJobDoesNotBringBackAColumnThatWasDroppedDuringItsSecondTry` | 40001, and no old value. Each move requires the last try's field ids, and a piece's key has those that it scans |
| A job that never caught up keeps a merge from a lost try | `MergedCommitsTest.aJobIsRefusedOnceTheVersionThatItMergedOntoIsCollected` is such a job | It is refused. A merge does not outlive its commit, and a piece holds no manifest |
| A coordinator runs on while its store is restored in place | A restore between a commit's read and its write, with the restored log ending before, at and after that number | Where it ended before, the store was damaged: [Z181](bugs/fixed/Z181-paused-writer-damages-a-restored-store.md) |
| A frozen coordinator back-dates its commit | A plain read while an entry was held on its way, and later `AS OF` that moment | It repeats: the plain read lacked the row, and `AS OF` has it. See below |
| An implicit rerun shares samples between statements | `RebindingTest.statementsThatRunAgainKeepTheirOwnSamples` | Two equal statements bought three samples each, and none again |
| An earlier release's `CREATE TABLE AS` job leaves a folder that outlives `VACUUM` | A job's uncommitted folder was unpinned, and the other table vacuumed | It stayed: [Z182](bugs/fixed/Z182-abandoned-job-folder-outlives-vacuum.md) |
| A kill forfeits half a daily limit | A lone coordinator was killed under a job at 200 requests a second, priced at 3 and 15 for a million tokens | It repeats for a small limit: 1.7 of 3, 6.9 of 50 and 10 of 1,000 stayed reserved. See below |
| An `UPDATE` job on a busy table never commits | A claim lapsed on a test's clock | The next was no longer: [Z183](bugs/fixed/Z183-long-try-outlasts-every-claim.md) |

The back-dated commit was left as it is, and the manual now mentions it. Its time lies between the client's request and the reply, and a
time that `AS OF` has read never changes its rows. An exact time would need a write for each plain read, or the store's clock, which S3
gives only to the second.

The forfeit was left too, and the manual now gives its size. A reservation must cover the worst case of the requests that are open or about to
be sent, and nobody knows what those were billed. A smaller one would slow every job under a limit, and a lower `max_output_tokens` shrinks it.
