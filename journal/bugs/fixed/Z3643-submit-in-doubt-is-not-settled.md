# Z3643. After 08007 from `SUBMIT JOB`, the job can be absent and then appear
Status: fixed
Found by: an independent tester (a model), on the fix of K28
Test: `SilentCatalogTest.aSubmitThatWasLeftIsSettledByAnotherCoordinatorsRead`

Only a transaction told the other coordinators of its doubt. That is now part of `ClientCommit`, as for [Z3642](Z3642-job-statements-ignore-a-cancel.md). The test was written with the fix.
