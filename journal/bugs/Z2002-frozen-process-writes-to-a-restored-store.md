# Z2002. A process that is frozen through a restore in place can still write to the restored store
Status: open
Found by: an independent reviewer (a model), on reading the journal
Test: `BackupTest.aCollectorThatSleptThroughARestoreInPlaceDeletesNothingThere`

A collector that has chosen its garbage, and sleeps through a restore in place, deletes files that the backup has brought back.
