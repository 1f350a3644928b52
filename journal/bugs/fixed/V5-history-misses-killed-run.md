# V5. History and a tag's total miss a job's first run

Status: fixed
Found by: an independent tester (a model), on the console
Test: `LostSpendingTest.theHistoryHasTheCallsOfARunThatWasKilled`, `RecordBookTest.aDraftIsSavedByOthersOnlyAfterItsRunAndNeverBesideTheRealRecord`

A run wrote its record when it ended, so one whose coordinator was killed had none. The test found only `[["53400"]]`, the second run.

A successor that wrote the record would count a deposed run twice if that was still alive. So each save of a job's progress now also keeps a draft of the run's
record, among the copies that commits carry. The real record replaces it. Another coordinator saves it, as failed with 08006, only once its writer is gone
and the run can no longer commit, and the writer then saves no other.

It makes each save of progress larger by one record. What a lost run spent after its last save is in neither its record nor the job's total.
