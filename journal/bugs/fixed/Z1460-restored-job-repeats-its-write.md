# Z1460. A restored job repeats its write to a lake or a file
Status: fixed
Found by: an independent tester (a model), on a cluster that was restored from a backup
Test: `OutsideCommitSimulationTest.aRestoredJobDoesNotRepeatACommitThatItsBackupLacks`, `FileExportTest.aRestoredJobReplacesOnlyAFileThatIsOlderThanItself`

Jobs were backed up while they ran, committed, and were resumed in the restored store. An `INSERT` whose snapshot had expired left 602 rows for 302. A new table that had been renamed was created again,
and an export replaced a newer file. The backup had no attempt, and that was taken as proof that none had been made. No release had this.

**Fix.** A restore marks its unfinished jobs, and a marked job sends only if the target rules out any earlier commit. Each sequence number since its `SUBMIT` must be another snapshot's, a new table's folder must show
no commit, and a file must be older than the job. Otherwise it fails with 08007. The check is made at the commit, so the job has bought its answers by then. A new `SUBMIT` reuses them.
