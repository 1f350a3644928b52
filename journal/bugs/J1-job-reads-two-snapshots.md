# J1. A job that loses a race deletes, undoes and brings back committed rows

Status: fixed
Found by: an independent tester (a model), on jobs and schedules; again, as D1, on storage
Test: `RebindingTest.aJobThatLosesARaceReadsOneLaterSnapshot`, `RebindingTest.aJobKeepsTheTemporaryTableThatItsSessionReuses`, `RebindingTest.aJobDoesNotGoOnWithAnotherTableOfItsTargetsName`

A purge of digest rows with no ticket deleted a row that another transaction had added together with its ticket. After a conflict,
`Transaction.catchUp` put the newest target into the snapshot of `SUBMIT`, a state that never existed.

Three promises could not all hold once both the target and a source had changed: a reader sees all of a transaction or none, a job
goes on beside other writers, and a job reads its sources as at `SUBMIT`. Giving up the first loses rows, and giving up the second
fails every long job on a busy table. So the third now holds only for a job that loses no race.

`TargetRaces` takes a new snapshot, reads the clock, checks the statement there, and stores the version, the time and a further
pin in one commit under the job's epoch. Earlier pins stay, since they keep the files of the pieces that are reused. It does not
move if the target is unchanged, as when it only gave way to another job's claim. The target must be the table of the last try,
with the same first columns.

The first version bound the text anew on the later snapshot, which [caused new bugs](Z71-moved-job-binds-other-columns.md). `JobSnapshots` now keeps the sources'
first definitions, and takes only their rows from the later one. It reads from the first pin a source that was dropped or
[truncated](Z78-moved-job-reads-emptied-source.md), and a temporary table, which its session may have refilled for its next job. `StageKey` gains the time where a
fragment reads it unfolded, which includes a cast of text to a time.

Cost: a commit and a bookmark for each lost race. Pieces over a changed source are redone, and prompts that hold the time are paid for again. A
source that was changed and then dropped is still read as at `SUBMIT`.

`CommitRulesTest` tested `catchUp` with a replaced table. That case is now the last test above, on a real job.
