# Z70. Once its 15-minute claim has lapsed, a job on a busy table never ends

Status: fixed
Found by: an independent tester (a model), on the fix of T1
Test: `JobEndingsTest.aJobThatLosesAgainAfterItsClaimHasLapsedClaimsAgain`

The fix of T1 also bounded a run's claims to 15 minutes in all. After a longer outage of the gateway, the job lost every race for
good.

That part is undone: each lost race renews the claim, as before. T1 does not need the bound, since a new view claims nothing.
