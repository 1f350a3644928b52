# Z166. A restore invents a conflict for a resumed job

Status: fixed
Found by: an independent tester (a model), on backups and upgrades
Test: `MarkedRowsTest.aRestoreIsNoChangeOfTheirFilesForAJob`

A restore wrote the delete files of each version of a table again under new names. The job's version and the present one then seemed to
differ in every file with a deleted row, so the job lost a race to nobody, and the test's commit failed with 40001. With
[Z78](Z78-moved-job-reads-emptied-source.md), it then read an emptied source.

Each delete file is now written once for all versions.
