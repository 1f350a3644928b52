# Z2464. A slow reply undoes the replacement of an answer
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `ReplacementsTest.theNewestAnswerWinsInAnyOrderOfArrival`

A worker gave 100 replaced answers until it restarted. Its own puts overwrote its index and its memory with no look at the dates. `AnswerIndex.put` now keeps the newer place, and memory follows it. That is one more read of the table for each put.
