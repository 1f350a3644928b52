# Z2557. Moving a store loses its last audit records
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `RestoredStoreTest.theAuditHasTheLastRecordsOfAKilledCoordinator`

A cluster was killed after 20 reads, and restored from its store. The copy had no record of them.

**Cause.** No backup or restore looked in `audit/`.

**Fix.** Those files are read once, before the catalog, since a file goes only after the catalog has its records. A backup holds them in its inventory.
Listing the folder with the others would not do: its files go within 10 s, so no listing would ever be copied whole.

A backup may be older than the week for which the catalog remembers what a dead coordinator has saved. That memory now stays while the coordinator has files, or their records would be saved twice. The test was seen to fail first.
