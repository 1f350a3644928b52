# Z73. A job that loses a race after its sources were rotated reads one table twice

Status: fixed
Found by: an independent tester (a model), on the fix of J1
Test: `RebindingTest.aJobThatLosesARaceSeesAllOfATransactionOrNone`

A missing name was followed by its oid, and one that still existed was taken as it now was. Since the fix of
[Z71](Z71-moved-job-binds-other-columns.md), every source is followed by its oid.
