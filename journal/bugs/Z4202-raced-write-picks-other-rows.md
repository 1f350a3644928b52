# Z4202. A write with a LIMIT that loses a race asks about other rows
Status: open
Found by: an independent tester (a model), on the core
Test: `RacedCallsTest.aLimitTakesTheSameRowsAgain`

`UPDATE t SET a = ai_complete(...) WHERE id IN (SELECT id FROM t WHERE a IS NULL LIMIT 200)` waited for its model while another session edited another row of the same file. It updated 200 rows, for 400 calls where 232 are allowed:
in 6 of 8 jobs, and in all 6 statements and jobs beside an insert too. With `ORDER BY id`, or no other writer, it made 200. The rows are right, `max_model_calls` holds, and 0.4.0 does the same.

**Cause.** `Rerun` and `TargetRaces` plan the write again on the new files, in which a LIMIT with no order meets other rows first. The rows that are kept for [a replay](K10-replay-spends-limit-again.md) last for one try only.

**Why it stays open.** No fix was tried. Kept rows name their places in the old files, so a fix must know them again in the new ones, and test them again.
