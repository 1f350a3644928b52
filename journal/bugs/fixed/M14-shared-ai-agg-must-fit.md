# M14. A large group of `ai_agg` must fit in memory if it is read twice
Status: fixed
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.aLargeGroupOfAiAggMayBeReadTwice`, `MovedCallsTest.aLargeGroupOfAiAggMayBeSharedThroughTwoQueriesBesideSmallOnes`

**How it showed.** A `WITH` query with a group of 300 MB worked when it was read once, and failed with 53200 when it was joined to itself.

**Cause.** `Sharing.hold` lifts the call above the shared rows, so `StreamLargeGroups` finds an aggregate with no call.

**Before the fix** both tests failed with 53200 for the result of `array_agg`.

**Fix.** `StreamSharedGroups` hands each reader's call down to the shared query, which reduces a group of over 32 MB in parts and gives the parts' answers
in a new column. The readers still make the last call.

Keeping the whole call with its aggregate, as first suggested, would pay for every group, also those that no reader keeps.

**Cost.** The parts of a shared group of over 32 MB are paid for even if a reader's join or LIMIT then drops it. Such a group that fitted before now makes
the requests of one that is read once, so its stored answers may not be reused. A shared `ai_agg` over more than about 2 MB costs two more sorts.
