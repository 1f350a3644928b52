# Z1151. A reply that nobody is left to pay for is counted by its estimate
Status: open
Found by: the simulation of pools, at seed 833
Test: `SettlementTest.aReplyIsCountedInFullAfterItsBuyerWasCancelled`

A statement ends while another shares its open request. If that one's budget cannot cover the request, the first is charged the likely bill at once, and the reply's real usage is counted nowhere.
At that seed a pack was estimated at 40 output tokens, and was cut off at 2,144. Pools play no part in it, and the seed no longer leads there.

The quota still gets the real figure. The difference would have to reach the day's usage without a statement. No fix was tried.
