# Z2712. Expired answers stay while nobody uses their model
Status: fixed
Found by: an independent tester (a model), on the manual's caveats
Test: `ExpiryTest.aSettingThatHasStayedLowBringsExpiryForward`, `RunsTest.aSettingThatHasStayedLowTakesTheOlderAnswersOutOfARun`, `RunsTest.anAnswerLeavesItsRunWithinADayOfItsExpiry`

Expired answers stayed for up to three days, where the recipe for an erasure promised one. The first and the last test were seen to fail.

- **A run waited a further day** before it was rewritten. Each sweep now rewrites it, whether or not its model is used. That leaves 24 to 30 hours: a day for the statements that began in time, and the six hours between sweeps.
- **After `cache_ttl` was lowered,** answers stayed until the old setting had run out, since an hour's mistake must not delete a month's answers. A setting that has lasted three days now [decides alone](../../answer-expiry.md).

A job that can still be resumed holds back what it may read, of every model, as it does its tables' files. 0.4.0 recorded no change of the setting, so one that was lowered there counts from its next change.

**Cost.** A run whose answers expire all the time is rewritten up to four times a day, and not once. Raising the setting after three days no longer brings the older answers back. By reading, that holds for a spared job's next run too, which so may pay again.

An independent tester (a model) then tried the fix, and it held.
