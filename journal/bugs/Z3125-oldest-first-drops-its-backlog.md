# Z3125. Some loads of the oldest folder record the whole backlog
Status: open
Found by: the developer who fixed Z3340
Test: `FilteredLoadsTest.aBacklogIsWorkedThroughHoweverItsOldestFolderIsPicked`

Under `day <= ALL (SELECT day FROM n)`, the later days count as superseded, and never load. 0.4.0 records every matched file too.

The fix of Z2201 had cured this, and that of [Z3340](Z3340-newest-snapshot-walks-backwards.md) brought it back: it sees that a repeat would take other files, but not whether they are older or newer.
It recognizes only a comparison with the `min` of a path's own column as going forwards. By the code, the `min` of an expression, or a `min` beside a `max`, is missed too.
Where the direction is unknown, we kept what 0.4.0 does, so that no stored schedule starts to overwrite new values with old ones.
