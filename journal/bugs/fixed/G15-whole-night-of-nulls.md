# G15. From its second night on, a job commits a table of NULLs when every answer is cut off
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.newRowsThatAllFailAreNotExcusedByLastNightsAnswers`, `BlameTest.lastNightsFailedRowsMayFailAgain`

**How it showed.** From a question's second night on, a job whose 3,000 answers were all cut off committed 3,000 NULLs.

**Cause.** A run of 100 failed rows was forgiven if the question ever had an answer and a probe got one. A probe's answer is short, so it fits any cap.

**Fix.** A failed input now leaves a mark beside its key, for `cache_ttl`. Only a row that has one is left out of the run. Marks are left only by a call site that buys an answer in the same run, so
running a hopeless job again does not excuse it bit by bit.

A site that has bought answers in this run keeps the old rule, since a burst of bad rows is then likelier. So does a question whose only earlier answers are from before this fix, since its failed rows have no mark. A model that does not reuse answers needed [a fix of its own](Z91-sampled-night-of-nulls.md).

**Cost.** One look-up and one small record for each failed row. A statement that only retries 100 or more rows whose marks have expired fails.

**Tests that changed.** `BlameTest.lastNightsFailedRowsMayFailAgain` and `failedRowsOfAStatementsSecondQuestionMayFailAgain` excused 500 rows that had never failed beside an answer, which is this bug.
Their rows now do fail on an earlier night, among good ones.
