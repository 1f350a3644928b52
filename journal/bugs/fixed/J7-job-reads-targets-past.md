# J7. A job that reads its target's past fails after a lost race

Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `RebindingTest.aJobThatLosesARaceStillReadsItsTargetsPast`

`FOR SYSTEM_TIME AS OF` failed with 22023 on the second try, since `catchUp` had stamped the target with a version that was not
its own.

The fix of [J1](J1-job-reads-two-snapshots.md) gives the job a real snapshot. The version that `AS OF` names is pinned by the fix
of D5.
