# Z2712. Expired answers stay while nobody uses their model
Status: open
Found by: an independent tester (a model), on the manual's caveats
Test: `ExpiryTest.aSettingThatHasStayedLowBringsExpiryForward`

Expired answers stayed for up to three days, where the recipe for an erasure promised one.

**Fixed in part.** A run waited a further day before it was rewritten. Each sweep now rewrites it, whether or not its model is used (`RunsTest.anAnswerLeavesItsRunWithinADayOfItsExpiry`, seen to fail). That leaves 24 to 30 hours: a day for the statements that began in time, and the six hours between sweeps. A run whose answers expire all the time is rewritten up to four times a day, and not once. No tester has tried this.

**Open.** After `cache_ttl` is lowered, answers stay until the old setting has run out. By the present setting alone, [an hour's mistake deletes a month's answers](../answer-expiry.md). A fix needs a waiting time after the change, must spare what running jobs and open batches need, and must keep backups' proofs of expiry true. It was not built.
