# Z1466. An export or a new table that leaves no trace can be written again
Status: open
Found by: an independent tester (a model), on reading the design
Test: `FileExportTest.aCoordinatorThatWakesLateDoesNotReplaceANewerFile`

The cases are in [the design's page](../commits-outside-the-store.md). A job that is resumed from a backup also creates its table again if that was dropped with a purge. No table gets its rows twice.

The worst is a frozen coordinator that wakes and sends a small export to S3, over a newer file. A PUT that is conditional on the replaced version would close that, but an upload takes no condition yet.
