# Z3880. A load joins a file that has just arrived to older tables, and loses its rows
Status: fixed
Found by: a developer (a model), with a new rule of the fault check
Test: `LaterLoadsTest.aFileThatArrivesAsALoadBeginsMeetsNoOlderTable`

A client committed a row to a table, and then delivered a file that an `only_new` load joins to that row. In the first run of `bench faults` with that rule, files were recorded as loaded whose rows never arrived. The test loses 1 to 6 of 40 files with no fault.

**Cause.** A statement took its snapshot, and listed its files afterwards. A file that arrived in between was newer than the tables. [Z2300](Z2300-raced-load-takes-newer-files.md) was the same mistake after a lost race, and its fix left this gap.

**Fix.** A statement or job that finds new files moves to the newest snapshot, and is bound again with just those files, less any that another writer has loaded meanwhile. Its other files and outside tables are looked up afresh too.

Leaving out files whose time is after the snapshot's would need two machines' clocks to agree, and a renamed file keeps its time. Failing with 40001 if a table changed during the listing would starve a load beside a busy table.

Under `REPEATABLE READ`, only a transaction's first statement can move. A later one reads the tables as its user has fixed them, and the files as they are.

**Cost.** A load that finds files reads the catalog once more, and is bound twice. The test was seen to fail first in all four forms.
