# Z101. After a model is moved off a dead gateway, new statements wait for an old job's unsent calls
Status: fixed
Found by: an independent tester (a model), trying to break the fixes of stored answers
Test: `GatewaysTest.noOtherWorkerWaitsForCallsThatAreQueuedBehindAnOutage`

The fix of [P4](P4-two-answers-when-shards-move.md) caused it. A worker waited for any call that another had for the key, for 20 s or 2 minutes, even one that was queued behind an outage.

It now waits only for a request that is open, or a call that is under 3 s old.
