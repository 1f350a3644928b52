# K20. A vanished client that had stopped reading is not noticed in 30 s
Status: fixed
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MessageOrderTest.aClientThatStoppedReadingAndThenVanishesIsNoticed`, `PacedSocketTest.aClientThatPausesLeavesNothingInTheKernelAndThenGetsEveryByte`

**How it showed.** A client read nothing for 30 s and then dropped all packets. Its statement was still running 36 s later.

**Cause.** `SilentPeers` needs two unanswered probes of the full window, and the kernel doubles the gap between them up to 120 s.

**Fixed from Linux 6.15.** `NativeSocket` sets `TCP_RTO_MAX_MS` to 3 s on the listener, whose connections inherit it. Java has no option for that, so it finds the descriptor in `/proc`. Before the fix the test timed out.

**Fixed from Linux 5.4.** The kernel sends keep-alive probes, every 5 s, only while it has nothing left to send. Where it refuses that option, `PacedSocket` gives it only the bytes that fit the client's
window, which `TCP_INFO` reports, and polls for more room. Newer kernels keep the option, which needs no polling.

**Not taken.** Ending a write that has been blocked for 30 s, or `TCP_USER_TIMEOUT`, drops live clients that pause, such as one behind a pager. Refusing to start before 6.15 would shut out most
servers. Before 5.4 the kernel does not report the window, and such a client is noticed within four minutes; its calls stopped when it stopped reading.

**The test** was once skipped on older kernels, and then given 240 s there in place of 30, while this entry said `fixed`. Both hid the bug. It runs on every kernel with 30 s.
No older kernel was at hand. With the option's number changed to one that the kernel refuses, the test failed before `PacedSocket`, and passed with it.
