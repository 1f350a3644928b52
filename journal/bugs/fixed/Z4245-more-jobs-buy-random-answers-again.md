# Z4245. More jobs with a LIMIT buy their random answers again
Status: fixed
Found by: an independent tester (a model), on upgrades
Test: `ResumedRandomAnswersTest.aLimitOverASubquery`

[Z3801](Z3801-job-buys-random-answers-again.md) named only `EXISTS`. A job with a LIMIT over `IN`, `DISTINCT`, `UNION` or another LIMIT also bought all of its 60 answers above temperature 0 again after a clean stop. Without the LIMIT, `IN` and `UNION` bought none again, nor did 36 other shapes from 0.4.0.
A job of 0.4.0 with `WHERE random() < 0.7` has no seed, so it draws anew, and bought 28 and 34 again. The rows are right, and 0.4.0 does the same.

The cause is Z3801's.

**Fix.** That of Z3801: [one key for all random answers](../../one-key-for-random-answers.md). A job of 0.4.0 still has no seed for `random()`.
