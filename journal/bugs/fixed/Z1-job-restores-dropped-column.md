# Z1. A job that loses two races brings back a dropped column's values

Status: fixed
Found by: an independent tester (a model), on suspected faults of jobs; again, as Z41, by another
Test: `RebindingTest.aJobDoesNotBringBackAColumnThatWasDroppedDuringItsSecondTry`

A column was added during an `UPDATE` job's first try, and dropped and added again during its second. The third reused the
second's pieces, and wrote the dropped values into the new column. The target was compared only with that at `SUBMIT`, and pieces
knew columns by name.

The target must now [continue that of the last try](J1-job-reads-two-snapshots.md), so the job fails with 40001, as the manual
says of a lost column. Pieces also have [field ids](J2-refresh-keeps-stale-pieces.md).
