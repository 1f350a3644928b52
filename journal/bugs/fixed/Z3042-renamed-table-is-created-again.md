# Z3042. A restored job creates its table again, in the folder of the renamed one
Status: fixed
Found by: an independent tester (a model), on restored jobs
Test: `OutsideCommitSimulationTest.aRestoredJobDoesNotRepeatACommitThatItsBackupLacks`

The folder's metadata files were compared only with the job's own manifest lists, and expiry had deleted those. Now any metadata file there that is not 15 minutes older than the job leaves the outcome unknown.

**Cost:** a restored job also fails with 08007 if a dropped table had used the same folder just before its `SUBMIT`.

The test was seen to fail first. No tester had tried the fix when this was written.
