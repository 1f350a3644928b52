# Z325. After a restore, a job whose staging table was dropped leaves out changes, or fails for good

Status: fixed
Found by: an independent tester (a model), on backups and erasure
Test: `BackupTest.aRestoredJobKnowsThatItsSourceWasDroppedUnchanged`

A resumed job that had lost a race updated 19 rows in the restored store and 20 in the original, and one that deletes failed with 40001 at each try.

A job's pin lists the last versions of its dropped tables, which tells "only dropped" from "changed and dropped". The restore rebuilt each pin without that list, and the
test found the version unknown. It now carries the list over, with the new locations. Stores that were restored before this fix still lack it.
