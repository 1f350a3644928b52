# Z6900. A view commits before the store has its random answers
Status: fixed
Found by: an independent tester (a model), on views under faults
Test: `DamageTest.aViewsRandomAnswersOutliveTheWorkerThatHasJustBoughtThem`

Both workers were killed and wiped as soon as a view was acknowledged. Its next full refresh replaced 111 to 200 of its 200 answers.

**Cause.** Workers upload their answers once a second, and the commit did not wait for that.

**Fix.** A refresh with random calls has every worker upload before it commits. If one was lost meanwhile, it runs again, and buys only what is missing. A job would reuse its finished pieces, so there a home saves its outcomes only once its worker's random answers are uploaded.
Holding each answer back until its upload was the simpler rule. But a worker holds back all statements' answers together, so a slow store would have stalled every query.

**What it cost.** One upload's time for each such refresh, which now waits for every worker. Inside `BEGIN`, a lost worker fails it with 40001.
