# Z3880. A load joins a file that has just arrived to older tables, and loses its rows (also Z4141, Z4142, Z4143, Z4183)
Status: fixed
Found by: a developer (a model), with a new rule of the fault check
Test: `LaterLoadsTest.aFileThatArrivesAsALoadBeginsMeetsNoOlderTable`, `LaterLoadsTest.aLoadOnAFixedSnapshotFailsIfASourceHasChanged`

A client committed a row to a table, and then delivered a file that an `only_new` load joins to that row. In the first run of `bench faults` with that rule, files were recorded as loaded whose rows never arrived. The test loses 1 to 6 of 40 files with no fault.

**Cause.** A statement took its snapshot, and listed its files afterwards. A file that arrived in between was newer than the tables. [Z2300](Z2300-raced-load-takes-newer-files.md) was the same mistake after a lost race, and its fix left this gap.

**Fix.** A statement or job that finds new files moves to the newest snapshot, and is bound again with just those files, less any that another writer has loaded meanwhile. Its other files and outside tables are looked up afresh too.

Leaving out files whose time is after the snapshot's would need two machines' clocks to agree, and a renamed file keeps its time. Failing with 40001 if a table changed during the listing would starve a load beside a busy table.

An independent tester (a model) then lost no row of 1,053 files in 18 forms, and found [Z4140](Z4140-load-job-pins-another-version.md) and three gaps:

| | Gap | Mend |
|---|---|---|
| Z4141 | The first statement under `REPEATABLE READ` kept its first look at a lake's table | Those snapshots are let go too. `IcebergCatalogTest.aFirstLoadUnderRepeatableReadSeesATableAsItIsAfterTheListing` was seen to fail without that |
| Z4142 | A later statement cannot move, even after a mere `SAVEPOINT`. We had only documented that | It fails with 40001 if a table that it reads has changed. With a catalog's table it fails with 0A000, since PostgreSQL's changes cannot be seen |
| Z4143 | `now()` stayed older than the listing, so `valid_from <= now()` dropped rows | A statement outside a transaction block reads the clock again. For one inside, see [Z4302](Z4302-file-is-later-than-begin.md) |

Another tester saw those mends hold in 27 cases. It found that a load which joins its own changed target, and writes no row, still used up its file (Z4183). A target that the load reads is no longer exempt.

**Cost.** A load that finds files reads the catalog once more, and is bound twice. Z4142's errors also stop loads that would have lost nothing. The first test was seen to fail first in all four forms, as were the tests of Z4142 and Z4143.
