# Z5100. A billed reply with no choices is not counted
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `DoubtfulRepliesTest.aReplyWithoutAnAnswerCostsWhatItBills`, `OddGatewaysTest.aSpellOfOddRepliesCostsNoRowAndIsExplainedAndCounted`

Under a budget of 80,000 tokens, over 126,000 were billed and 58,199 counted. Usage was read only from a reply that held a message. Every outcome now carries the usage that its reply states, live or in a batch. An error that states none still costs nothing.
