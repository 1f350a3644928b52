# P11. A job that waits for a per-minute limit does not say why
Status: fixed
Found by: an independent tester (a model), while checking a record of requests against every promise
Test: `LimitsInUseTest.aJobThatWaitsForAMinutesLimitSaysSo`

**How it showed.** After `requests_per_minute` was lowered, or all nodes had crashed, a job made no call for about a minute, and `waiting_for` was
NULL.

**Cause.** `Ledger.waitingFor` knows only outages.

**Fix.** The ledger says "its gateway's quota has no room for a request" once an owner lacks permits and the statement has sent nothing for 5 s. That fails no query. The test had read NULL for 15 s.
