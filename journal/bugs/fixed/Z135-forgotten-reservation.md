# Z135. After a store outage, a forgotten reservation makes a user's statements hang at their daily limit
Status: fixed
Found by: an independent tester (a model), checking a record against every promise on S3
Test: `DailyLimitsTest.aReservationWhoseCommitSeemedToFailIsGivenBack`

A coordinator noted a reservation only once its commit had returned. After 08007 the catalog held money that nobody would give back, and other coordinators waited for it.
Before the fix the test's reservation stayed. The key is now noted, at zero, before the commit, so the next renewal returns it. It costs nothing.
