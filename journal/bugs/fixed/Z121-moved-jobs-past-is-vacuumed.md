# Z121. VACUUM deletes the version that a moved job reads with FOR SYSTEM_TIME AS OF
Status: fixed
Found by: an independent tester (a model), trying to break the fixes of jobs
Test: `SqlTransactionTest.aPinHasThePastThatWasFoundThroughAnEarlierSnapshot`

A job that has lost a race looks its sources up through its first snapshot. The version that it found there for its new `now()` was noted in that transaction, and the new pin listed only
the later one's ([D5](D5-vacuum-deletes-files-in-use.md)). After `VACUUM ... RETAIN` the job failed with 22023 at every `RESUME`.

The pin now lists both.
