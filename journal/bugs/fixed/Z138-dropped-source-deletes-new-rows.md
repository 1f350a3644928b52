# Z138. A job that loses a race deletes new rows, if its source was dropped or is temporary

Status: fixed
Found by: an independent tester (a model), on faults under load
Test: `OvertakenJobsTest.aJobThatLosesARaceKeepsItsSourcesAndSparesWhatOthersWrote`, `OvertakenJobsTest.aJobSparesARowThatItsSessionAddedToItsTemporarySourceToo`

A row was added to both tables, and the source was then dropped. The job read the source as at `SUBMIT` with the present target, and
deleted the row: `2synced 3synced` for `2synced 3synced 9new`.

The fixes of [Z78](Z78-moved-job-reads-emptied-source.md) and [Z137](Z137-reloaded-source-overwrites-new-rows.md) leave such a row alone. For files, see [Z236](Z236-new-file-is-not-seen-as-a-change.md).
