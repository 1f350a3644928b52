# S5. A node that is cut from a gateway's only owner stalls its calls, with no error and no reason
Status: fixed
Found by: an independent tester (a model), on faults of the control plane
Test: `WaitsTest.aQueryEndsThoughItCannotReachTheOnlyOwner`, `WaitsTest.aJobThatCannotReachItSaysSo`, `WaitsTest.aQueryEndsThoughItsOwnerKeepsLosingItsLease`

**How it showed.** Packets between the owner and one other node were dropped, while both still reached the keeper. A query did not end in 45 s, and a
job made no call and gave no reason.

**Cause.** A cut worker tries the owner again every 5 s, and each try restarts its 10 s of patience. A cut coordinator's statement gets no lease at
the owner, which gives its calls back and is sent them again. The keeper hears the owner, so it moves no shard.

**Fix.** An asker's patience now counts from the first try that failed, until a request leaves or an answer comes. An owner says when it gives calls back for want of a lease, and that counts as such a try.
A query then fails after 10 s, and a job gives the cause in `waiting_for`. Before, both queries had 0 of 50 rows after ten simulated minutes.

**Limit.** The keeper does not deal such an owner out, so a job waits for as long as the cut lasts.

The tester's script still failed one check, with dropped packets and no proxy: from 30 s to 46 s after a worker was cut off, a job made no call and gave no reason.
That part was [Z274](Z274-cut-job-stops-giving-its-reason.md), and the script passes since its fix.
