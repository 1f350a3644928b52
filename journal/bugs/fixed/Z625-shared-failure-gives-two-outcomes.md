# Z625. When shards move while two statements share a failing call, one gets two outcomes for a text
Status: fixed
Found by: an independent tester (a model), on the fix of Z586
Test: `PeerWritersTest.twoStatementsThatShareFailingCallsEachHaveOneOutcomeWhileShardsMove`, `SharedFailuresTest.eachHasOneOutcomeForAText`

Two sessions ran one write at once under the `null` policy, while the quota went back and forth. The gateway filtered half of the texts at their first request. In each of three runs, 4 to 46 of 3,084 texts had two outcomes in one table.

**Cause.** When two workers ask each other about one key, the one with the lower incarnation gives way. It did so even with its request open, if a second statement's look-up had just joined that flight.
The new owner was then told not to wait, and bought the call again for the first statement.

The first guess was wrong: that the second statement's call was queued again in the old flight. Six random loads in the simulation did not show the fault. A directed case did, in which one node still routes by the old assignment.

**Fix.** A worker whose request is under way never gives way.
