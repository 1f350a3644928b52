# Z470. RESUME JOB goes back to an answer that the user has replaced
Status: open
Found by: an independent tester (a model), on the fixes of races and replays
Test: `RenewedAnswersTest.itThenRedoesTheStagesThatHadTheOldAnswer`, `RenewedAnswersTest.aJobThatFailedOnAnAnswerResumesWithItsReplacement`; for the open part, `RenewedAnswersTest.soDoesOneThatAlsoTakesSamples`

A job failed with 22P02 on the answer "about four". The user replaced it under `model_cache = 'off'`, and `RESUME JOB` failed on the old answer again, each time. A job under a new name commits.

The fix of [Z315](Z315-replaced-after-a-change-of-nodes.md) caused this: a job keeps the answers that it began with, and a resume looks like a takeover.

**Fix.** A job that fails on a value (class 22) forgets its finished pieces, and `RESUME` then records the time from which it takes answers. So no piece with an old answer meets a new one. Whether an answer was replaced cannot be told beforehand, so every such failure counts.
The second test failed before the fix. The first was written with it.

**Cost.** Such a job redoes all its work, from stored answers.

**Open.** A job that also takes samples keeps its pieces and its answers, and so fails again. Starting afresh would buy its samples after a join again, at each `RESUME` and mostly in vain. Dropping it and submitting it again does the same on purpose.
