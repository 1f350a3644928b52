# Z560. `VACUUM ... RETAIN` neither erases nor warns if its own collection sweeps nothing
Status: fixed
Found by: an independent tester (a model), on earlier fixes
Test: `CollectorTest.theNextVacuumErasesThoughNoMoreVersionsHaveLeftItsPeriod`, `CollectorTest.aVacuumErasesThoughAnotherSweepIsUnderWay`, `CollectorTest.aVacuumSaysThatANodeMayStillHaveACopy`

The fix of Z332 is incomplete. This is no regression. It showed in two ways, and the test shows the first without a cluster.

- With a file of metadata unreadable, `VACUUM t RETAIN '60 seconds'` rightly warned. The same again gave plain success, and the file with the deleted row stayed. So it did after the metadata was put back.
  That was seen in four runs. In a fifth the first `VACUUM` erased the file, probably because a slow restart outlasted the period.
- With no fault, four sessions ran `VACUUM ... RETAIN '0 hours'` at once, each on its own table. 32 of 60, and 27 of 40, returned without a warning while the file was still stored; in turn, 0 of 40 did.
  Those files were gone 0.5 s after all four had ended, so here it only returns early.

`Tables.collect` returns `Swept.NOTHING` if `Retention.advance` moves no horizon, and `Tables.vacuum` takes that for "all erased". The horizon moves before the sweep, so it is already at the target after a skipped sweep,
or while another session's sweep is under way. After a skipped sweep, that lasts until some collection moves a horizon.

**Fix.** A `VACUUM` always commits a version and sweeps on it, whether or not a horizon moves. It judges what is kept by that version, and not by a later one, in which another collection may have moved the horizon. It also warns if a node did not confirm the erasure of its cached copies.

**Rejected.** A sweep of the one table would be cheaper, but only a whole one clears away the files of tables that were never committed.
