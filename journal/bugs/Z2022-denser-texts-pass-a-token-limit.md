# Z2022. Denser texts pass a token limit, and a slow close passes `max_in_flight`
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `DenseTextsTest.soDoThoseThatFollowThinnerTextsOfTheSameCallSite`, `FrozenOwnersTest.aSlotStaysTakenWhileTheGatewayIsSlowToSeeAHangUp`

A request takes permits by the density of its call site's earlier replies. And nothing tells a client when a gateway has seen a close, so no wait is always long enough.

**Tried.** With every open request taking the most that its text could count, the first test passes. But all jobs under a token limit pay for that, and four cases of `QuotaUseTest.aTokenLimitGoesToWholeAnswers` fail.
With four times the room for each, the simulation used 91%, 67% and 40% of the limit for answers of 2, 10 and 30 s, against 99.7%. It was undone. A tighter bound, from the kinds of character in each text, was not tried.
