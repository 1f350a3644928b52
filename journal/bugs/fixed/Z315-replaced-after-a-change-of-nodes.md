# Z315. After a restart, a takeover or a new owner, a statement takes another session's fresh answers
Status: fixed
Found by: an independent tester (a model), on stored answers
Test: `ReplacedAnswersTest.aStatementKeepsWhatItBought`, `ReplacedAnswersTest.aJobKeepsWhatItFoundStored`, `ReplacedAnswersTest.aQueryKeepsWhatItFoundStored`, `ReplacedAnswersTest.aJobThatBuysNothingKeepsItsMisses`, `RenewedAnswersTest.aJobWhoseRunEndsMeanwhileKeepsTheAnswersThatAnotherSessionReplaces`

The first fix covered the answers that any statement bought, and those that a job found stored, unless they were replaced in its first 10 s. The second covers all.

**How it showed.** A job used one call in two stages. Between them a worker restarted, and another session asked with `model_cache = 'off'`. Then 442 of 1,000 rows had two answers, and after a takeover all had. The first two tests got the newer answers.

**Cause.** [M2](M2-statement-sees-others-answers.md)'s fix keeps a replaced answer for the statements that its owner knows. A new owner knows none, and after a takeover or a cancel no owner knows the job.

**The first fix.** Every replacement also keeps its `Predecessor`, with the time, under a key made of the new answer's writer and stamp. A statement that finds another's answer from after its own start walks back along these. It takes one that it wrote itself, which needs no clock. A job
also takes one that was replaced over 10 s after its `now()`. That margin keeps a job that is submitted just after a rerun from going back, if the clocks differ by less. A time in the future is ignored.

**Cost.** A replaced answer is written once more, and kept until it would have expired, so a rerun under `'off'` stores twice the bytes. An answer that another statement stored after this one began takes a second look-up. If a worker's clock is over 10 s ahead
during a rerun, a job that is submitted within that difference can use the replaced answers.

**Why the rest stayed open.** A query's `now()` is its transaction's, so a rerun earlier in that transaction would look like a later one. It needs its own start in what the nodes are told, and would have to use one call twice, over 10 s apart, across a change of owners. A miss leaves nothing to go back to, and
a test of times would let two clocks decide whether a paid answer exists, which M2 rejected. The misses were not tried.

**What failed.** A query was then given the job's rule, with its own start. That passed `aQueryKeepsWhatItFoundStored`. But a query that began just after a rerun, at a coordinator whose clock was 60 s behind, got the replaced answers, with no node lost
(`aLaterQueryGetsTheNewAnswersHoweverFarBehindItsClockIs`). That is a likelier wrong answer than the one that it cured, so it was taken out, and the test stays.

**The second fix.** [The table of outcomes](../../one-outcome-for-a-statement.md) replaced `Predecessor`. It uses no clock, and covers queries and misses.
