# Z76. Two upserts of one key both insert it, if the look-up joins a WITH query that also gives the new rows
Status: fixed
Found by: an independent tester (a model), trying to break the fix of F2
Test: `ConflictsTest.anUpsertLosesToEveryRowThatItWouldHaveFound`

The fix of [F2](F2-upserts-insert-one-key-twice.md) followed each reading of a WITH query to the query's own columns, so two readings looked like one row.

It now does so only for a query that is read once.
