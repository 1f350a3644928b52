# Z3049. After `ALTER CATALOG`, a resumed job uses the former address
Status: fixed
Found by: an independent tester (a model), on restored jobs
Test: `OutsideWritesTest.aJobDoesNotWriteToALakeThatItsCatalogHasLeft`, `PostgresCatalogTest.aJobTakesNoSnapshotOfADatabaseThatItsCatalogHasLeft`

In a drill, a restored cluster's catalog was pointed at a scratch lake, and a resumed job wrote to production. A job keeps each outside table with its catalog's options, and nothing compared those with the present ones.

**Fix.** A run compares the address before it writes a lake's files, and before it takes a snapshot of PostgreSQL, and fails with 55000. Giving the job the new address would not do: its folder, table ids and snapshot belong to the old system.
A job that only reads a lake's snapshot, or has its copy of PostgreSQL's rows, goes on. So does a run that is already writing. A new `token_env` or `password_env` still does not reach an unfinished job.

The lake's test was seen to fail first. No tester had tried the fix when this was written.

Fixed later: [Z3196](Z3196-job-keeps-a-former-password.md). A catalog's new credentials do not reach an unfinished job.
