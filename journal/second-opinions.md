# When a billed failure counts against its row

**Problem.** One refusal cannot tell a bad row from a bad gateway, tier or cap. A pool compared its gateways' shares of failures, which needed about ten requests at each:
[Z1431](bugs/fixed/Z1431-a-spell-that-leaves-no-evidence.md) measured 494 wrong NULLs in 7,000 rows. Batches judged apart, and [Z2008](bugs/fixed/Z2008-gateway-turns-bad-in-a-batch.md) had 1,490 in 1,500.

**Decision.** `RouteQueue.judge` decides for live calls and batches alike.

- In a pool, the row is asked at a second gateway, and fails only if that one bills a failure too. If none works, the row waits. The statistics and their two thresholds are gone.
- A gateway is probed only once another has overturned one of its failures, so rows that are truly refused cost no probes.
- A batch's failure is stored as a note that is not yet judged. The job's pass hands it to the judge as if the reply had just come. So it counts toward 100 failures in a row, leaves its mark, and is not bought again at its own gateway.
- A refusal in the flex tier counts for nothing. The row goes to the standard tier, and after 16 such rows were answered there, so do all for a minute.

**A wrong guess.** At first a failure stood even after its gateway was shown to fail everything. In the simulation, one row of 12,000 then waited for ever for a second gateway that was down, though the first had recovered. Such failures are now void.

**Cost.** A pool pays twice for a row that is truly refused, and one gateway's content filter no longer binds it. While the second gateway is down, such a row holds up a job, and fails a query as any outage does.

**What it cannot do.** A lone gateway that wrongly refuses some rows, and answers probes, has nobody to contradict it. A fallback does not wait for the gateways that it stands in for, and is not asked while they work.
