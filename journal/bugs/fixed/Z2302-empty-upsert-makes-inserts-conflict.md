# Z2302. After an upsert that added nothing, plain inserts conflict
Status: fixed
Found by: an independent tester (a model), on a record of requests under faults
Test: `CommitRulesTest.aLookUpBindsOnlyTheRowsOfItsOwnStatement`, `CommitRulesTest.anUpsertThatAddsNothingLeavesAnEarlierOneChecked`

A look-up counted for all the rows that its transaction added later. It now ends with its statement. The rows that it did add stay checked: forgetting those too would double keys. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
