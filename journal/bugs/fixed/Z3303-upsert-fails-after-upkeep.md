# Z3303. A lake's job that inserts what is missing fails after mere upkeep, or beside other UUIDs
Status: fixed
Found by: an independent tester (a model), on the fixes of outside tables
Test: `OutsideWritesTest.anInsertOfWhatIsMissingGoesByTheKeysThemselvesAfterAnExpiry`

The fix of Z2514 took an expired history, or any file whose bounds overlap, for a conflict. After an expiry, `InsertedKeys` now goes by the files' sequence numbers. It then reads the keys of the files that overlap, up to 500,000 of ours and 10 million of theirs, until [Z3545](Z3545-large-upsert-conflicts-needlessly.md). No tester has tried this second fix.
