# O12. A few dozen failed jobs make `backup` run out of memory, every time
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.theInventoryDoesNotGrowWithTheVersionsThatJobsRead`

Each unfinished job pins a version of the catalog. The tools held all of them at once, and the inventory had a whole copy of each.

Each such version is now a file under `backup/versions/`, and the tools read one at a time. Inventories that have them inside still restore.
The cost: each version is read twice in a run, and an earlier release cannot restore a new backup's jobs.
