# Z3122. A late request creates a lake's table again after it was dropped
Status: open
Found by: an independent tester (a model), on reading the design
Test: `OutsideCommitSimulationTest.aLateCreationDoesNotBringBackADroppedTable`; the fixed part: `OutsideCommitSimulationTest.norDoesItUnderAnyFaultsIfTheCatalogTakesIdempotencyKeys`

This is the part of Z1466 that is left. A catalog's only condition for a new table is that the name is free. So a creation that was delayed, or whose sender was frozen, lands if the table has meanwhile been created by a later try and dropped.
A job that is resumed from a backup also creates its table again if that was dropped with a purge. No table gets its rows twice, and none is replaced.

**Fixed where the catalog takes idempotency keys.** Iceberg's client gives each request a new key. All attempts at one creation now share a key, made from the first attempt's stored record, so a takeover has it too. The catalog answers a late one from memory, for as long as it keeps keys.
Only Iceberg's own test server was tried. The attempts' bodies differ, so a catalog that compares them may refuse the second, and the job then ends with 08007.

**Open** for other catalogs, for a request that is later than that, and for a backup that lacks the attempt.

Two other ways were weighed. Creating the table empty and then appending would bring back an empty table, and show one before the commit. Creating it under another name and renaming it would bring the rows back under that name.
Failing with 08007 whenever an unclear reply is followed by no table was weighed. It would fail a night's job for one 503, and the first request could still arrive.
The next try already looks for the files that a drop or a purge leaves: see [the design](../commits-outside-the-store.md).
