# F3. A statement that runs again keeps its old `now()`, and deletes rows that were added meanwhile

Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `RebindingTest.aNewSnapshotComesWithANewTime`, `RebindingTest.aJobsTimeIsThatOfItsOwnSubmit`, `RebindingTest.piecesThatReadTheTimeAreNotKeptForALaterOne`

A purge of rows that are not valid at `now()` deleted a row that had just been added, valid from then on. A rerun took a new
snapshot and kept the old time. Schedules that were due together shared one time, and a job had that of its query string.

A rerun, a `SUBMIT` and a scheduled run now each read the clock after their snapshot. A first attempt keeps PostgreSQL's rule, the
start of its transaction. A job that lost a race keeps its time, but [spares a new row](Z78-moved-job-reads-emptied-source.md)
that a later time would judge otherwise.

Cost: a rerun pays again for a prompt that holds the time.
