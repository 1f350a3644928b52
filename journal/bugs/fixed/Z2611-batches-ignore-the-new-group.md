# Z2611. After a takeover, batches ignore the limit of the job's new group
Status: fixed
Found by: an independent tester (a model), on privileges, erasure and the audit
Test: `DeadlinesTest.answeredBatchesCountAsProgressAndTheRestAsTheUsersNewGroups`

Batches spent 0.156 under a limit of 0.02, since they were paid by the group that their order named.

They are now reserved and billed in the group that the job's user is in at that moment. The job's saved group was no better a source, since batches are sent before a new run has saved its own.
So a batch that is open while its user moves is billed to the new group. That half of the test was not seen to fail. No tester has tried the fix yet.
