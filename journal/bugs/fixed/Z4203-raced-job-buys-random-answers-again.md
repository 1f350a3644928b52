# Z4203. A job that loses a race buys the random answers of untouched rows again
Status: fixed
Found by: an independent tester (a model), on the core
Test: `RacedCallsTest.randomAnswersAreReused`, `ResumedRandomAnswersTest.aJobThatLosesARace`

An `UPDATE` job above temperature 0 made 3,600 calls for 1,800 rows after an `OPTIMIZE` of its table, and 2,100 after an edit of one row. With no race, or at temperature 0, it made 1,800. The rows are right, and 0.4.0 does the same.

**Cause.** A job keys a random answer by its row's place in a file, and the rewritten files give the rows other places.

**Why it stayed open.** Materialized views key by the row's identity, and jobs could too, but those that are unfinished must keep their keys.

**Fix.** With [one key for all random answers](../../one-key-for-random-answers.md), a job knows a row by its identity, as a view does.
