# Z72. A job that loses a race fails for good if a source gained a column, or was renamed or rebuilt

Status: fixed
Found by: an independent tester (a model), on the fix of J1
Test: `RebindingTest.aJobThatLosesARaceSeesAllOfATransactionOrNone`

A new column made a name ambiguous, and a renamed column or table was not found, since the fix of J1 bound the text anew.

The fix of [Z71](Z71-moved-job-binds-other-columns.md) hides all three from the job. A rebuilt source is read as at `SUBMIT`:
see [Z78](Z78-moved-job-reads-emptied-source.md).
