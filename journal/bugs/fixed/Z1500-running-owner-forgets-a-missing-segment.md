# Z1500. A running owner takes a missing segment for a compacted one
Status: fixed
Found by: an independent tester (a model), on the fix of Z1311
Test: `AnswerStoreTest.aRunningOwnerDoesNotTakeAMissingSegmentForACompactedOne`

Segments of replacements were deleted under a running cluster. Twelve seconds later, 300 of 300 rows got the replaced answers with no error, though the manifest named the files. That broke promise 9.

**Cause.** Each load drops from the index the series that are no longer listed. [Z1311](Z1311-older-answer-for-a-missing-segment.md)'s check guards only shards that are not yet loaded.

**Fix.** The series of a missing segment stays in the index. Rows get the owner's copy, or buy the answer again if it has none.
