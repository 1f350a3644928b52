# J1. A job that loses a race deletes, undoes and brings back committed rows

Status: fixed
Found by: an independent tester (a model), on jobs and schedules; again, as D1, on storage
Test: `RebindingTest.aJobThatLosesARaceSeesAllOfATransactionOrNone`, `RebindingTest.aJobKeepsTheTemporaryTableThatItsSessionReuses`, `RebindingTest.aJobDoesNotGoOnWithAnotherTableOfItsTargetsName`

A purge of digest rows with no ticket deleted a row that another transaction had added together with its ticket. After a conflict,
`Transaction.catchUp` put the newest target into the snapshot of `SUBMIT`, a state that never existed.

The first fix moved the whole job to a later snapshot and `now()`. It bound the text anew, which
[caused new bugs](Z71-moved-job-binds-other-columns.md), and it read other rows than were submitted, which lost data too. The job now
keeps its sources and time, and [leaves out the changes that no real snapshot would give](Z78-moved-job-reads-emptied-source.md).

`TargetRaces` takes a new snapshot, reads the clock, checks the statement there, and stores the version, the time and a further
pin in one commit under the job's epoch. Earlier pins stay, since they keep the files of the pieces that are reused. It does not
move if the target is unchanged, as when it only gave way to another job's claim. The target must be the table of the last try,
with the same first columns.

`StageKey` gains the time where a
fragment reads it unfolded, which includes a cast of text to a time.

Cost: a commit and a bookmark for each lost race, and what Z78 lists.

`CommitRulesTest` tested `catchUp` with a replaced table. That case is now the last test above, on a real job.
