# Z3043. A restored job reports rows that it did not commit
Status: fixed
Found by: an independent tester (a model), on restored jobs
Test: `OutsideCommitSimulationTest.aRestoredJobReportsTheRowsThatItsOriginalCommitted`

Its original had committed 100 rows, and its source in PostgreSQL then grew. The restored job found that commit, wrote nothing, and reported the 150 rows that it had computed.

**Fix.** The count comes from the snapshot, or from its manifests once it has expired. If both are gone, the job fails with 08007 and says that the write was committed. It still computes its rows before it looks.
An expired snapshot with several manifests, of which only some were rewritten, would be counted short. That was not tried.

The test was seen to fail first. No tester had tried the fix when this was written.
