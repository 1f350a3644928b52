# Z6554. A reader's time travel fails after the upgrade
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `OldEntriesTest.aReaderMaySeeAViewAsItWasBeforeTheUpgrade`

A reader's `AS OF` on a materialized view fails with XX000 for a time before the upgrade from 0.5.0. Its owner's works.

**Cause.** `PastPrivileges` parses an old entry as today's record, which lacks `knownByName`.

No fix has been tried.
