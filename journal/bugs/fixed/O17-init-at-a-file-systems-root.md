# O17. `init` fails at the root of a new file system
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `CatalogsTest.theRootOfANewFileSystemIsAnEmptyPlace`

Only root may list `lost+found`, so the check for an empty place failed with "permission denied". A directory's listing now passes over that
folder, for `backup` and `restore` too.
