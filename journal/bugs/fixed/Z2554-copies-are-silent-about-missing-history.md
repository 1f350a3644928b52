# Z2554. A backup and a restore say nothing of missing job history
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.aNamedFileThatTheStoreHasLostIsReportedAndStaysInTheBackup`

With a file of `job-history/` gone, a first backup and a restore both succeeded without a word. Only the files that the last backup had were checked.

Both now print a warning for each file that they go on without, or copy damaged. They still exit with 0, since such a file cannot be put back. The test's new assertions need the new results, so they were not seen to fail.
