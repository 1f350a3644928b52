# Z40. A coordinator that is left running while its store is restored in place destroys the restored store
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `LogSafetyTest.aNodeThatWasLeftRunningDoesNotWriteToTheStoreThatTookItsPlace`, `LogSafetyTest.aNodeThatWasLeftRunningDoesNotTakeUpAnotherStoresCheckpoint`

A forgotten coordinator refused the restored store only while its head was lower than the coordinator's own version. Once the new log
reached the same number, nothing was compared, and the coordinator added an entry that named the old store's last one. No node or tool could
read the log after that.

The head now has the id of the entry that it points to, and a reader at that version compares it with its own. At a higher version the
entries' chain shows the difference, and a checkpoint is taken up only if it has the reader's store id. The entry's id was chosen over the
store's because it also tells a store that was put back to an older copy of itself.

It costs no request. A head without the id is still read, but an earlier release takes a head with one for damage. A process that freezes
between its read and its write, for the whole restore, can still write once.
