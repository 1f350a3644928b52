# Z4540. With the cache off, a job buys again the batch's answers that another session replaces
Status: fixed
Found by: the script that an independent tester (a model) wrote for Z2462, on a busy machine
Test: `BatchRaceTest.theJobUsesAnswersThatCameWhileTheQuerysCallsWereQueued`, `BatchRaceTest.theJobUsesAnswersThatALaterQueryWithTheCacheOffHasReplaced`

What [Z2462](Z2462-cache-off-discards-batch-answers.md) leaves. A job with a deadline ran under `model_cache = 'off'`, while another session asked about 300 of its 1,000 texts. The job was sold 1,060 answers in one run, and 1,000 in the next. It was sold 1,180 when the other query began 22.2 s into a batch of 22 s, and nothing extra at seven other moments from 18 to 24 s. The count of rows is right.

**Traced,** in the code and in simulation. `BatchAnswers.PutIfAbsent` keeps a note for the job only if another's answer is already stored, or its request is open. Otherwise it stores the batch's answer as an ordinary one, dated at the survey. Any answer that is bought before the job reads it is newer, and wins. The job may not use that one, finds no note, and calls live.

| The other session's 20 calls, as the batch is collected | The job's live calls |
|---|---|
| All answered, or all open | 0 |
| 6 sent, and 14 looked up but still queued | 14 |
| Begun later, with the cache on | 0 |
| Begun later, with the cache off | 20 |

**Guessed.** That the queued calls are what the two real runs met. It fits their narrow window, but those runs were not traced, and there may be other ways.

**Fix.** With the cache off, every answer of a batch is also kept as a note that only the job's run reads. The job then has it, whoever buys that text and whenever. The cost is that such a job stores each of its batches' answers twice.
