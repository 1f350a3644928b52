# Z1200. A backup deletes its copy of a history file that the store has lost
Status: fixed
Found by: an independent tester (a model), on the history of jobs
Test: `BackupTest.aNamedFileThatTheStoreHasLostIsReportedAndStaysInTheBackup`

The manual says to put a missing or damaged file of `job-history/` back from a backup. But the next backup succeeded, and deleted or overwrote the only good copy. `verify` did not report a missing one.
Both found those files by listing the folder, though the catalog names them.

**Fix.** `verify` checks each named file. A backup fails if the store has lost one that the last backup has. It goes on if neither has the file, since no statement drops such a file, and all later backups would fail.
