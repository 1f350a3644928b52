# Z87. A damaged inventory stops every later backup
Status: fixed
Found by: an independent tester (a model), on the fixes for files and backups
Test: `BackupTest.aDamagedInventoryIsReplacedByTheNextRun`

The guard of [D3](D3-backup-replaced-by-another-store.md) reads the last inventory, and failed the run if that was damaged. Nothing can be
restored through such an inventory, so a run now replaces it, and keeps each copy that matches the store's file. That one run cannot
compare the two histories.
