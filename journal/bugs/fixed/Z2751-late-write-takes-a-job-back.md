# Z2751. A dead run's late write takes a job back to older rows
Status: fixed
Found by: an independent tester (a model), on others' leads
Test: `JobEndingsTest.aLateRunDoesNotReplaceWhatItsSuccessorKept`

A job notes its copy of PostgreSQL's rows in a file. A killed coordinator's PUT of that file arrived after its successor's, so a third run read the older copy, and bought all its calls again.

Such a file is now written only if it is absent, and a run that comes second uses the first one's. The test was written after the fix, and not seen to fail. The tester's script now passes. No tester had tried the fix when this was written.
