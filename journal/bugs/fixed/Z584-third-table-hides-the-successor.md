# Z584. A third table's files hide a renamed table's successor
Status: fixed
Found by: an independent tester (a model), on the fixes of jobs, volatile functions and Iceberg folders
Test: `RecreatedTableTest.aFolderThatThreeTablesHaveSharedIsRefused`

One folder held a dropped table, a renamed one that went on writing, and its successor, which deleted its old metadata. `read_iceberg` gave the renamed table's rows. One of 102 random histories showed it.

[Z408](Z408-renamed-table-is-read-for-its-successor.md)'s check reads two metadata files of each suspicious kind, and none was the successor's. Only reading them all is sure, which would cost a read for each commit that the folder has had.

**Fix.** Such a folder is refused whatever it holds, as for [K6](K6-failed-iceberg-commit-is-read.md), and the sampling is gone.
