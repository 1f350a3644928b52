# G22. A stored answer that expires during a statement gives one text two answers
Status: fixed
Found by: an independent tester (a model), on gateways
Test: `OutcomesTest.anAnswerDoesNotExpireDuringAStatement`

An answer's age was measured at each look-up, so a job could use it in its first rows and buy another for its last.

The age is now measured at a job's `now()`, and at most a day back. New answers are kept for a day after `cache_ttl`, so that such a statement still finds them.
A resumed job keeps its `now()`, and a statement has its transaction's. Both would get stale answers, so for them each owner measures from when the run first asked it.
An answer that expires just as its shard moves can therefore still be bought again.
