# O3. `restore` and `backup` silently stop at a hole in a log of format 1
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.aHoleInALogOfFormat1IsNotTakenForItsEnd`

With one entry missing from a store of format 1, `restore` reported success and gave only the commits before it. That format has no head, so
only a listing shows a hole, and only a coordinator's upgrade made one.

The tools now make the same check (`Catalogs.requireNoHole`), and fail with the entry's name. It costs one listing, for format 1 alone.
