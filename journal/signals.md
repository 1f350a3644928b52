# What an operator is told

`/ready` stayed 200 with the store's key revoked. No metric covered jobs, quotas, spend or expiry, and a counter that was born at 1
hid the first failed statement from `increase()`.

- **State, not events.** The day's cost and the time of the last failed job are gauges read from the catalog, the same on every
  coordinator. Counters would restart with their node, miss a job that was taken over, and be born at 1 for each new model.
- **Stuck is not "no calls".** A job in an outage keeps sending probes: one sent 154 in 105 s and got no row. Its calls count as an
  advance only while it waits for nothing.
- **Idle is against the tightest limit.** A job that fills `tokens_per_minute` may use a tenth of the requests.
- **Readiness never waits.** A probe of its own reads the store, so a hung store gives a 503 with a reason and not a timeout.
- **No names.** Metrics need no login, so a job goes by its query id, and spending limits by the worst ratio.

The test runs the shipped rules in a real Prometheus with their waits cut. Its first run found that the file was not valid YAML.

## Where a job's time went
Timers around each wait would add up over thousands of calls that overlap, and say nothing of the wall clock. So the coordinator
samples once a second the one thing that holds the job back. Owners already reported whether they were busy; they now also say
whether they lack permits. A job of 100,000 rows at 1,000 requests/s showed 102.2 s of `quota`, 1.6 s of `replies`, 0.8 s of `sql`,
and 0.8 s of `gateway` for a change of key.

It cannot tell a slow model from a slow scan, since both leave requests open and permits unused. The docs say so.
