# Z5512. A server's cache hides that it has cut an input
Status: fixed
Found by: an independent tester (a model), on the fix of Z5271
Test: `OddGatewaysTest.noWayOfCountingACachedStartHidesACutOrCostsAGoodRow`, `BatchCollectorTest.aLineCountsIfTheContextIsKnownToHoldItsText`

Thirty texts shared their first 5,100 tokens. A mock server with a context of 2,048 tokens cut each, answered about the rest, and cached the start. Then 29 of those answers were stored, and all 30 from a batch.
At a server with room, which counted only uncached tokens, all 60 good answers of a batch were bought again live.

`CutInputs.check` counted cached tokens twice, and took a count under 500 for a gateway that does not count. [What a reply means](../../what-a-reply-means.md#cut-inputs) has the rule that replaced both.
