# Z2801. One group's queue keeps the memory from another group
Status: fixed
Found by: an independent tester (a model), on resource groups and restarts
Test: `ResourceGroupsTest.aLongQueueHoldsStatementsBeforeTheyTakeMemory`

Forty joins were each held after 4,000 calls, with 270 MB in all. Another group's query then never started.

**Fix.** On each coordinator, at most eight of a limited group's statements of 4,000 estimated calls or more run without a place. Further ones wait before they start.

Not counting held memory would overfill the heap, and discarding held statements would repeat calls. Queueing every such statement at once would make a query whose answers are all stored wait for hours behind a job.

**Not covered.** Statements whose calls are underestimated still pause with their memory, as do eight for each group and coordinator. Its test was not seen to fail before the fix. No tester has tried the fix yet.
