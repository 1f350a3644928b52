# Z450. When a shard moves, a call that fails at the old owner is bought again
Status: fixed
Found by: an independent tester (a model), on the fixes of stored answers
Test: `OutcomesTest.aNewOwnerTakesTheFailuresThatItWaitedFor`, `OutcomesTest.aNewOwnerTakesTheFailuresThatCameAfterItsFirstLookUpInTheirShard`

**How it showed.** A quota was raised during a job, which added owners. Then 2 to 8 of 3,000 texts had NULL in some rows and an answer in others. The tests' gateway got 73 requests where 60 were due, and 2,071 where 2,060 were.

**Cause.** There were two. A search looked for the run's failure at its start, and then [waited for the rival's call](P4-two-answers-when-shards-move.md), which failed. And an owner that had once found no mark in a shard stopped
looking for failures there, though the last owner could still leave one.

**Fix.** `Rivals` tells which shards are contested, with a number that rises when they change. A contested shard never counts as clean, and a change forgets which were. A search that a rival may have touched looks for the failure last.
The same marks guard the answers that are kept for a statement when another replaces them.

Looking for the failure last in every search was simpler, and was tried first. It changed the course of two seeded simulations with no rival in them, which then missed their limits, so it was dropped.

**Cost.** While a shard has two buyers, a miss there takes two round trips to the rival and a hit three, where each took one. When the contested shards change, each open statement reads its marks again.
