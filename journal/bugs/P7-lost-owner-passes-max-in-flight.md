# P7. A lost owner's open requests pass `max_in_flight`
Status: open
Found by: an independent tester (a model), while checking a record of requests against every promise
Test: `FrozenOwnersTest.aFrozenOwnersYoungRequestsThatStraggleStillTakeTheirSlots`, `FrozenOwnersTest.aNewLeaderKeepsThoseSlotsToo`, `FrozenOwnersTest.aFrozenOwnersSlotsComeBack`; for the open part, `FrozenOwnersTest.soDoThoseThatOutlastTheTimeout`

**How it showed.** With `max_in_flight = 10` and answers that take 20 s, an owner was frozen for 8 s, and the gateway had 20 requests open.

**Cause.** The leader wrote a lost owner's requests off a second after its lease. The first fix kept them for twice their mean time, which missed a request that straggled later. A new leader, which had no report of those times, kept none.

**Fixed for every request that ends within the gateway's `timeout`.** The leader keeps every slot that a silent owner can have filled: those of its last report, and as many more as its lease allowed requests. They come back when the owner is heard again, when its port is closed, or after the timeout. Owners no longer report their requests' times.

**Cost.** Under 256 slots there is one owner. If that freezes, is cut off or loses power, and does not come back, a gateway whose slots it could have filled gets no request for the timeout, 2 minutes by default. It was about 10 s.
This fix was once dropped for that cost. The test that demanded those 10 s, `thoseThatEndedAsUsualGiveThemBackSoon`, contradicts the limit, since the leader cannot tell its run from one with stragglers. `aFrozenOwnersSlotsComeBack` replaces it.

**What stays open, and why no system can do better.** A frozen owner cannot hang up at the timeout, so a request can stay open for longer. Take two runs that are equal until the owner falls silent. In one it has lost power and its requests end, and in the other it is frozen and they go on.
Only the gateway can see which, and the API has no way to ask. So a system that ever uses those slots again passes the limit in some run.
