# Z137. A job that loses a race overwrites new rows, if its source was reloaded

Status: fixed
Found by: an independent tester (a model), on faults under load
Test: `OvertakenJobsTest.aJobThatLosesARaceKeepsItsSourcesAndSparesWhatOthersWrote`, `OvertakenJobsTest.aJobGoesOnAfterItsTemporarySourceHasEndedWithItsSession`

A soft delete zeroed an account that one transaction had added to the target and to its truncated and reloaded source. The first
version of [Z78](Z78-moved-job-reads-emptied-source.md)'s fix kept that mistake: it let such a source's old rows confirm any update.
The test gave `9gone` for `9new`.

A source that was truncated, replaced or changed and dropped, or a temporary one that changed, now confirms nothing. That alone
would fail ordinary jobs whose staging table is dropped, or ends with its session, right after `SUBMIT`. So a drop records the table's last
version in the pins that hold it, and a job whose source ended as it was at `SUBMIT` takes it as unchanged.

Cost: where the source was reloaded and another writer changed a column that the job reads in one of its rows, the job fails with
40001. A restore forgets the record of a drop, which only makes a job stricter.

Three existing cases expected the old rows to overwrite the other writer's: two of `aJobThatLosesARaceSeesAllOfATransactionOrNone`,
and `aJobKeepsTheTemporaryTableThatItsSessionReuses`. The other writer now leaves one row alone, which must get the old source's value.
