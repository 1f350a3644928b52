# Z162. `backup` deletes other programs' files in its place
Status: fixed
Found by: an independent tester (a model), on connectors, logins and upgrades
Test: `BackupTest.otherProgramsFilesInTheBackupsPlaceStay`

A place must be empty only at the first run. Later runs deleted whatever lay under `tables/` or `answers/` and was not in the inventory, such as an export. The test lost all its files before the fix.

A run now considers only files that the last inventory lists, or that are named as Lanternfish names its own. That is the collector's rule too. It costs nothing.
