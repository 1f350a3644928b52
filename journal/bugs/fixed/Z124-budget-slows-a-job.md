# Z124. A job with a budget makes about 20 calls a second at a fast gateway

Status: fixed
Found by: an independent tester (a model), on the fix of K11
Test: `JobGuardsTest.aCeilingSoonKeepsUpWithAnswersThatComeAtOnce`

The ceiling followed what was outstanding, which is next to nothing when answers come at once, so it rose by 1% of the budget at
each renewal.

It now also stays eight renewals' spending ahead. A daily reservation still follows only what is outstanding, so at such a gateway
a day's limit can take about 20 s to spend.
