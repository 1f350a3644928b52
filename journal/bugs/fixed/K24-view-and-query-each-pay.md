# K24. A refresh and a query at the same moment each pay
Status: fixed
Found by: an independent tester (a model), reproducing what the documents admit
Test: `RenewedAnswersTest.aViewAndAQueryAtOneMomentShareTheirRequests`, `GatewaysTest.aViewAndAQueryAtOneMomentPayOnce`, `GatewaysTest.aQueryBuysForItselfOnceTheViewThatItWaitedForIsCancelled`

A flight goes by its key, and a view's keys differ from the model's common ones. So a view and a query shared stored answers, but not a request that was still open: the tests saw each text twice.

Both keys have one owner. The later flight now waits while the other is buying (`Flight.Table`), and then looks in the store again. One flight for both would have had to store, replace and fail under two keys.

**Cost.** The later rows get their answers up to 100 ms after the first. They wait for 3 s at most for a call that is still queued, and 20 s for a straggler, and then pay.
