# P11. A job that waits for a per-minute limit does not say why
Status: open
Found by: an independent tester (a model), while checking a record of requests against every promise
Test: `LimitsInUseTest.aJobThatWaitsForAMinutesLimitSaysSo`

**How it showed.** After `requests_per_minute` was lowered, or all nodes had crashed, a job made no call for about a minute, and `waiting_for` was
NULL.

**Cause.** `Ledger.waitingFor` knows only outages.

**A fix would** also report a wait for permits, once no request has left for some seconds. Such a wait must not fail a query. None has been tried.
