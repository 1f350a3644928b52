# Z2304. After a job has lost three races, every COPY into its table fails
Status: fixed
Found by: an independent tester (a model), on a record of requests under faults
Test: `CommitRulesTest.aSessionsAppendWaitsForAJobsClaim`

The job's claim refused every append, and a transaction with a `COPY` cannot run again.

A session's commit that removes no row now keeps its files, and waits for the claim or a cancel. Letting keys outside the job's range pass at once was not built, so the wait can be as long as the job's last try. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
