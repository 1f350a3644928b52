# Z237. `backup` still deletes another program's file if its name starts with a date
Status: fixed
Found by: an independent tester (a model), on the fix of Z162
Test: `BackupTest.otherProgramsFilesInTheBackupsPlaceStay`

`tables/sales/data/2026-01-05.parquet` passed for a file of catalog version 2026. A table's folder must now be named by a UUID, as every release has named it, which also guards the collector.
The tester's script showed the bug; the test's new case was added with the fix.
