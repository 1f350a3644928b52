# Z1151. A reply that nobody is left to pay for is counted by its estimate
Status: fixed
Found by: the simulation of pools, at seed 833
Test: `SettlementTest.aReplyIsCountedInFullAfterItsBuyerWasCancelled`

A statement ends while another shares its open request. If that one's budget cannot cover the request, the first is charged the likely bill at once, and the reply's real usage was counted nowhere.
At that seed a pack was estimated at 40 output tokens, and was cut off at 2,144.

**Fix.** When the reply comes, the owner sends the difference to the first statement's coordinator, which adds it to that user's usage and daily limits. It costs one message for each such request.
The ended statement's own figures are those of its end, as for a request that it abandons. A difference that is lost with a node is [Z412](../Z412-last-calls-before-a-kill-are-not-counted.md).

The simulation's check of the books now adds these differences to the statements' figures before it compares them with the day's and with the gateway's.
