# Z233. A job's old time judges a new row through extract

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobsOldTimeDoesNotJudgeANewRow`

`CASE WHEN extract(epoch FROM now() - valid_from) < 0` marked another writer's new row as early: `9early` for `9new`. [Z78](Z78-moved-job-reads-emptied-source.md)'s fix hashed
only the conditions that compare times directly. It now hashes any that is computed from one.

A value that only holds the time, such as an age, is still that of `SUBMIT` in a new row. So is a condition in a value that could
raise an error, such as one that parses a text.
