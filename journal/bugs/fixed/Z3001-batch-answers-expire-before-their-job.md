# Z3001. A job's early batches expire before it reads them
Status: fixed
Found by: an independent tester (a model), on long-running work
Test: `ReplacedAnswersTest.aBatchsAnswerIsKeptUntilItsJobsDeadline`

With a `cache_ttl` of a day and a deadline of a week, 312 of 1,000 answers were bought again. A batch's outcomes now stay until a day after their job's deadline, at least. Other statements still go by `cache_ttl`. Its test was not run against the old code.

An independent tester (a model) then ran the finder's script, which passed, and tried nothing new.
