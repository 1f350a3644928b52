# F3. A statement that runs again keeps its old `now()`, and deletes rows that were added meanwhile

Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `RebindingTest.aNewSnapshotComesWithANewTime`, `RebindingTest.aJobsTimeIsThatOfItsOwnSubmit`, `RebindingTest.piecesThatReadTheTimeAreNotKeptForALaterOne`

A purge of rows that are not valid at `now()` deleted a row that had just been added, valid from then on. A rerun took a new
snapshot and kept the old time. Schedules that were due together shared one time, and a job had that of its query string.

A rerun, a `SUBMIT`, a scheduled run and a [job that lost a race](J1-job-reads-two-snapshots.md) now each read the clock after
their snapshot. A first attempt keeps PostgreSQL's rule, the start of its transaction.

Cost: a rerun pays again for a prompt that holds the time.
