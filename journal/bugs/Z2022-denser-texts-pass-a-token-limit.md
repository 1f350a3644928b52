# Z2022. Denser texts pass a token limit, and a slow close passes `max_in_flight`
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `DenseTextsTest.soDoThoseThatFollowThinnerTextsOfTheSameCallSite`

A request takes permits by the density of its call site's earlier replies. Taking the most that any text could count would hold about four times the room for each open request. Nothing tells a client when a gateway has seen a close. No fix was tried.
