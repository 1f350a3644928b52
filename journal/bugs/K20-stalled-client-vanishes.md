# K20. A vanished client that had stopped reading is not noticed in 30 s
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MessageOrderTest.aClientThatStoppedReadingAndThenVanishesIsNoticed`

**How it showed.** A client read nothing for 30 s and then dropped all packets. Its statement was still running 36 s later.

**Cause.** `SilentPeers` needs two unanswered probes of the full window, and the kernel doubles the gap between them up to 120 s.

**A fix would** cap that gap with `TCP_RTO_MAX_MS` where the kernel has it, and end a write that has been blocked for the idle timeout. None has been
tried.

**The test** depends on the kernel's timers, so a pass proves nothing by itself.
