# K14. After a takeover, a job whose every call failed commits

Status: fixed
Found by: an independent tester (a model), on what the manual admits
Test: `JobsTest.aJobWhoseEveryCallFailedDoesNotCommitAfterATakeover`

A job whose 60 calls all failed should end with 39000. If its coordinator was killed first, it committed 60 NULLs. The ledger
judges only the failures that its own run met. Those that come back from the answer store or in kept pieces were never counted.

Tasks and pieces now count failed rows and values for each call site. If a site ends with several failures and no value, in a try
that is not the first since `SUBMIT` or `RESUME`, the job forgets its failures as `RESUME` does and tries once more. The ledger
then sees them all.

Failing at once was rejected: only the workers know whether the question has had answers before, which spares a nightly retry of
bad rows.

Cost: in that case alone, the failed rows are asked about again, and their pieces are redone.
