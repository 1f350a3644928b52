# Z3104. One simulated schedule passes the quota by one request
Status: fixed
Found by: a developer (a model), on running 20,000 seeds of the simulation
Test: `RoundTripsTest.tripsThatOneCutHeldBackEarnNoCredit`, `FaultScheduleTest.theQuotaHoldsWhenALongCutOfTheGatewayHeals`

With seed 13164, 48 requests arrived in one second under a quota of 47, after a long cut from the gateway.

**Cause.** `min_round_trip` was 100 ms, and one owner's real trip 75 ms. An owner credits no more than its shortest trip, once it has timed 16. Cuts had held back all that this one had timed, so it credited the whole 100 ms, and used a permit again 19 ms too soon.

**Fix.** A trip counts toward the 16 only if it began after the last counted one had ended, so one cut lengthens only one. It costs the credit for a new owner's first 16 round trips.
A `min_round_trip` that is too high can still mislead an owner whose path then gets shorter. The seed was seen to fail, the unit test was not run on the old code, and no tester has tried the fix.
