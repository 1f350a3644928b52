# Z470. RESUME JOB goes back to an answer that the user has replaced
Status: fixed
Found by: an independent tester (a model), on the fixes of races and replays
Test: `RenewedAnswersTest.aJobThatFailedOnAnAnswerResumesWithItsReplacement`

A job failed with 22P02 on the answer "about four". The user replaced it under `model_cache = 'off'`, and `RESUME JOB` failed on the old answer again, each time. A job under a new name commits.

The fix of [Z315](Z315-replaced-after-a-change-of-nodes.md) caused this: a job keeps the answers that it began with, and a resume looks like a takeover.

That fix is kept, since two answers in one row are worse.

**What failed.** A job that failed on a value forgot its finished pieces, unless it took samples, and `RESUME` recorded the time from which it took answers. That passed this test, and 36 resumes on real clusters. A tester's Z580 showed that it had to take in
failed constraints too. But the redo was not free: it paid again for random rows and expired answers, in jobs that no replaced answer had touched ([Z583](Z583-resume-pays-for-random-rows.md)). That was worse, and it is undone. A fix has to learn whether an answer was replaced.

**Fix.** [The table of outcomes](../../one-outcome-for-a-statement.md) is recorded with the pieces, so a resumed job is bound only by the answers that it had when its last piece finished. It keeps all its pieces.
An answer that an open piece had at that moment is kept too. Telling those apart would take a record of every piece that used each entry.
