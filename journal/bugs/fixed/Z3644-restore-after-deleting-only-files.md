# Z3644. A restore fails in a directory whose files alone were deleted
Status: fixed
Found by: an independent tester (a model), on the fix of Z2002
Test: `RestoreInPlaceTest.noLateDeleteOrOverwriteOfAnyFileReachesIt`

A head's empty folder read as a damaged head, before empty folders were removed. They now go first. The test had hidden this by deleting the heads' folders itself, and no longer does.
