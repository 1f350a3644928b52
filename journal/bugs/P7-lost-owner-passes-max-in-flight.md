# P7. A lost owner's open requests pass `max_in_flight`
Status: open
Found by: an independent tester (a model), while checking a record of requests against every promise
Test: `FrozenOwnersTest.aFrozenOwnersOpenRequestsStillTakeTheirSlots`, `FrozenOwnersTest.thoseThatEndedAsUsualGiveThemBackSoon`; for the open part, `FrozenOwnersTest.aFrozenOwnersYoungRequestsThatStraggleStillTakeTheirSlots`

**How it showed.** With `max_in_flight = 10` and answers that take 20 s, an owner was frozen for 8 s, and the gateway had 20 requests open.

**Cause.** `Holding.mostLeftByLost` writes a lost owner's requests off a second after its lease.

**Fix.** An owner reports how long its requests usually take, as twice their mean, and how many are older than that. If it falls silent, the keeper keeps its slots for the usual time, and those of the
overdue requests until the gateway's timeout. With no answer yet, all are overdue. An owner whose connection broke, or whose name has come back, is taken to be dead as before. The test had 20 open of 10.

**Cost.** A machine that loses power looks frozen, so its slots idle for those times. One that is killed while frozen did too, which was [Z391](Z391-slots-of-a-killed-frozen-owner.md).

**What stays open.** A request that was young at the last report and then straggles is written off too early.

**Tried for that.** With every slot kept for the whole timeout, its test passes, and the second one's rate falls from over 9 requests a second to 0. Under 256 slots there is one owner, so any freeze, cut or loss of power would stop the gateway for 2 minutes. It was dropped.
It would not be a proof either: a frozen owner cannot hang up at the timeout, so its request can stay open for any time.

**Why no system can do better.** Take two runs that are equal until the owner freezes. In one its requests end a moment later, and in the other they go on. Only the frozen owner and the gateway can see which, and the API has no way to ask the gateway. So a system that ever uses those slots again passes the limit in some run.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.

A reviewer (a model) proposed the dropped attempt as an option. That would leave the default as it is, and could not hold beyond the timeout either, so it was not added.
