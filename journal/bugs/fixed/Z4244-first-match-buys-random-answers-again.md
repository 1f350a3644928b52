# Z4244. A job whose groups stop at their first match buys its random answers again
Status: fixed
Found by: an independent tester (a model), on upgrades
Test: `ResumedRandomAnswersTest.groupsThatStopAtTheirFirstMatch`

At temperature 0.7, `CREATE TABLE x AS SELECT DISTINCT k FROM t WHERE ai_filter(...)` had bought 60 answers when all nodes were stopped. It then bought all 60 again. So did `DISTINCT ON`, `count(DISTINCT k)`, `min`, `bool_or` and `row_number() = 1`.
The rows are right, and 0.4.0 does the same. With `count(*)`, or at temperature 0, nothing is bought again.

**Cause.** As in [Z3801](Z3801-job-buys-random-answers-again.md), such calls stream and nothing is staged, so an answer has no row's place as its key, and belongs to the run.

**Why it stayed open.** Asking about every row would cost more in each run that does not fail. Keying by origin, as views do, gives up at a sort, and would have to leave the plans of unfinished jobs alone.

**Fix.** With [one key for all random answers](../../one-key-for-random-answers.md), the origin is traced before any sort is added.
