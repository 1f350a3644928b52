# Z180. A job that reads AS OF a time to come reads other rows in a later run

Status: fixed
Found by: a developer (a model), following a lead on jobs
Test: `RebindingTest.aJobReadsATimeAfterItsSubmitAsItsSnapshotInEveryRun`

A time still to come means the snapshot. Once that time had passed, a resumed job read the table as of then instead, and so saw rows
from after its `SUBMIT`, in a version that nothing pinned: `11new 12new 13new` for `11old 12old 13old`.

A job now compares the time with its own `now()`. It costs nothing.
