# T2. A commit names a manifest that VACUUM has just deleted
Status: fixed
Found by: two independent testers (models), on commits and on small leads (as Y6)
Test: `MergedCommitsTest.nothingIsKeptOfAChangeThatSharedALostEntry`

Commits that wait on one coordinator share a log entry, and each is merged onto those before it. `Transaction.commit` kept that merge for its next try. If the
entry lost and the earlier change then failed, the kept version still listed the failed change's manifest. That file bore the other transaction's older
stamp, so `VACUUM ... RETAIN` deleted it, and the table that was then committed could not be read.

A snapshot now knows its `committed()` part. A commit merges onto that and keeps the result, and then merges onto the entry's other changes for this try alone.
A commit that both lost a race and shares its table with another in the entry merges twice.

One of the two testers' scripts passes. The other holds requests for 14 s at most, and on a loaded machine often stops because the write that it waits for has already gone by. A copy that goes on without it
reached the race in one of four tries, and the table was then whole and passed `verify`. The test forces that race with no timing. With the merge kept whole again, it fails on the missing manifest.
