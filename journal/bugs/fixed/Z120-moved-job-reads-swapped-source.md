# Z120. A DELETE job that loses a race deletes newly committed rows, if its source was swapped

Status: fixed
Found by: an independent tester (a model), on the fix of Z71
Test: `RebindingTest.aJobThatDeletesDoesNotGoOnWithASourceThatIsNoLongerItsOwn`, `RebindingTest.aJobThatDeletesDoesNotGoOnWithAViewThatWasReplaced`

A table that was swapped out by renaming was followed by its oid, and a replaced view kept its first definition. Either met the
new target, and the [guard for jobs that delete](Z78-moved-job-reads-emptied-source.md) was not reached.

That guard now comes first and covers every source: such a job fails with 40001 if a name has another relation, another query, or
was truncated.
