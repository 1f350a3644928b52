# Z3545. A large insert of what a lake lacks conflicts needlessly
Status: fixed
Found by: a developer (a model), fixing Z3303
Test: `OutsideWritesTest.anInsertOfWhatIsMissingConflictsOnlyOverAKeyAtAnySize`

[Z3303](Z3303-upsert-fails-after-upkeep.md) compared at most 500,000 of our keys with 10 million of others', and none after any change of columns. Beyond that the write failed with 40001.

**Fix.** `InsertedKeys` holds the smaller side's keys, as many as fit in a fiftieth of the heap, and reads the other side once for each such share. Only the key's own columns must be unchanged.
**Cost:** the coordinator does this on one thread, so millions of keys on both sides take minutes. A key of only floats or the like, and files that are not Parquet, are still judged by their bounds. The tests were seen to fail first. No tester has tried the fix.
