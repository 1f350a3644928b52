# K24. A refresh and a query at the same moment each pay
Status: open
Found by: an independent tester (a model), reproducing what the documents admit
Test: `RenewedAnswersTest.aViewAndAQueryAtOneMomentShareTheirRequests`

A flight goes by its key, and a view's keys differ from the model's common ones. So a view and a query share stored answers, but not a request that is still open.

No fix was tried. A flight would have to go by the common key, and each of its statements store the value under its own.
