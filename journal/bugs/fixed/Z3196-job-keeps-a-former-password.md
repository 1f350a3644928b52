# Z3196. A catalog's new credentials do not reach an unfinished job
Status: fixed
Found by: a developer (a model), reviewing the fix of Z3049
Test: `PostgresCatalogTest.aResumedJobUsesItsCatalogsNewPassword`, `OutsideWritesTest.aJobUsesItsCatalogsNewTokenForItsKeysAndItsCommit`, `OutsideWritesTest.aWriteThatIsUnderWayIsNotCommittedAtAFormerAddress`

After `ALTER CATALOG ... SET (password_env = ...)`, a resumed job failed to log in. It keeps its catalog's options, and [Z3049](Z3049-job-uses-a-former-address.md) only compared the address, as a run started.

**Fix.** Putting the new options in the plan would lose the job's pieces, which are found by its hash. So the plan stays, and whoever contacts the other system takes the catalog's newest options, if they name the same address. Each attempt to commit compares the address too.
**Cost:** a read of our own catalog before each request for a lake's keys or commit. The tests were seen to fail first. No tester has tried the fix.
