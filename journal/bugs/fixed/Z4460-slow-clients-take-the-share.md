# Z4460. A few slow COPY clients stop other sessions' small reads
Status: fixed
Found by: an independent tester (a model), on the fix of Z3940
Test: `LargeStepTest.stepsThatWaitForTheirClientsHoldUpNoSmallOne`

Sixteen clients each sent 8,000 short rows to a coordinator of 1 GB, and then two a second. A read of 144 kB in another session took over 45 s, where it had taken 0.3 s. No release had this.

**Cause.** [The share for lesser steps](../../large-steps.md#lesser-steps) had no time limit, and a `COPY` keeps its step open while it waits for its first 10,000 lines. Seven clients filled the share, and each further one kept the node's turn for 10 s.

**Fix.** The share is undone, so [Z3940](../Z3940-large-steps-go-at-once.md) is open again. The test was seen to fail first. The finder's script was not rerun: the code is again that of its control.
