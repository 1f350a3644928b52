# Z3122. A late request creates a lake's table again after it was dropped
Status: open
Found by: an independent tester (a model), on reading the design
Test: `OutsideCommitSimulationTest.aLateCreationDoesNotBringBackADroppedTable`

This is the part of Z1466 that is left. A catalog's only condition for a new table is that the name is free. So a creation that was delayed, or whose sender was frozen, lands if the table has meanwhile been created by a later try and dropped.
A job that is resumed from a backup also creates its table again if that was dropped with a purge. No table gets its rows twice, and none is replaced.

We have found no way to void such a request. Failing with 08007 whenever an unclear reply is followed by no table was weighed. It would fail a night's job for one 503, and the first request could still arrive.
The next try already looks for the files that a drop or a purge leaves: see [the design](../commits-outside-the-store.md).
