# P7. A lost owner's open requests pass `max_in_flight`
Status: open
Found by: an independent tester (a model), while checking a record of requests against every promise
Test: `FrozenOwnersTest.aFrozenOwnersOpenRequestsStillTakeTheirSlots`

**How it showed.** With `max_in_flight = 10` and answers that take 20 s, an owner was frozen for 8 s, and the gateway had 20 requests open.

**Cause.** `Holding.mostLeftByLost` writes a lost owner's requests off a second after its lease.

**A fix would** keep them until the owner reports or is known to be dead, or until the gateway's timeout has passed. None has been tried.
