# Z2200. A large backlog loads a known key as NULL, and swaps day and month
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `LoadRecordTest.aKnownKeyIsReadFromFilesBeyondTheSkim`, `LaterLoadsTest.aColumnThatWordsMadeTextIsNotCastToOtherValues`

The skim stops after about 1,000 files on S3. A known key that it had not met was bound to NULL, and a column in which it had met no value was cast without `date_order`.

Known keys are now always read. A late date that the cast would misread fails the load, and the error names `sample_rows`: see [the design](../../later-loads.md). The tester's backlog has both, so it is refused.
The tests show the first part on 33,000 local files, and the second only by its twin, [Z2153](Z2153-one-word-swaps-later-dates.md). Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
