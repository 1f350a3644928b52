# M14. A large group of `ai_agg` must fit in memory if it is read twice
Status: open
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.aLargeGroupOfAiAggMayBeReadTwice`

**How it showed.** A `WITH` query with a group of 300 MB worked when it was read once, and failed with 53200 when it was joined to itself.

**Cause.** `Sharing.hold` lifts the call above the shared rows, so `StreamLargeGroups` finds an aggregate with no call.

**A fix would** keep an `ai_agg` with its aggregate. None has been tried.
