# Z2022. Denser texts pass a token limit, and a slow close passes `max_in_flight`
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `DenseTextsTest`, `FrozenOwnersTest.aSlotStaysTakenWhileTheGatewayIsSlowToSeeAHangUp`; for the open part, `FrozenOwnersTest.evenIfThatTakesSeconds`

**Denser texts: fixed.** A request took permits by the density of its call site's earlier replies. In six generated jobs whose texts changed density, the busiest minute had 4% to 20% too many tokens. After a cancelled query over dense texts it had 27% too many.

An open request now holds a token for each byte until its reply gives the count. One that never gets a reply keeps that for its minute. [Token limits](../token-limits.md#open-requests) has the design, the other options and **the cost**.

**A slow close: fixed up to a second.** A slot that we have hung up on now rests for a second, and not for 100 ms. That costs a second of one slot for each timeout, cancel or replaced straggler.

**Why no system can do better.** Nothing tells a client when the server behind a gateway has seen a close. Two runs that differ only in that look the same, so any wait is too short in one. Never hanging up would hold the limit, but promise 3 aborts a cancelled statement's requests.
