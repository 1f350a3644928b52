# Z181. A coordinator that is paused through a restore in place damages the restored store

Status: fixed
Found by: a developer (a model), following a lead on commits
Test: `LogSafetyTest.aWriterThatSleptThroughARestoreInPlaceLeavesNoTraceThere`

The test empties a store and restores it between a commit's read and its write. The commit was acknowledged. Its entry lay beyond the
restored log, and it raised the head over the gap, so no node could read the catalog. It was not tried on real processes.

Reads checked that the head belongs to their log, but a commit did not. It now does, and fails with 08007. If the store has another
id, it also deletes the entry that it put there. A writer that dies between the two still leaves that entry.
