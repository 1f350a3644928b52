# Z303. In a store outage, a statement under a daily limit waits three minutes for its error, not one
Status: fixed
Found by: an independent tester (a model), on the fixes of budgets and the call path
Test: `DailyLimitsTest.aStatementWhoseReservationFailedEndsWithoutWaitingForTheStoreAgain`

The fix of [Z135](Z135-forgotten-reservation.md) caused this. A reservation whose commit failed is now remembered, so the statement tried to give it back before it told
its client. It waited a minute for the periodic renewal, which was trying the same, and a minute for its own commit. The test saw it write to the store again.

A statement whose own reservation failed now leaves that to the renewal. One that meets an outage only when it ends still waits for the store, as before.
