# Z3324. The check of sight drops paid answers, and fails statements that worked
Status: open
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `DoubtfulAnswersTest.aBudgetOfOneCallARowIsEnoughWhereOnlyTextIsCounted`

The fix of [Z2150](Z2150-dropped-attachment-is-answered.md) did three kinds of harm at a gateway that counts only text. It stays, since that bug stored wrong answers.

- **Mended.** After 5 s of 429s, held values were dropped: 200 were billed for 150 rows. They now stay held (`DoubtfulAnswersTest.valuesStayHeldWhileTheCheckOfSightIsThrottled`). An outage, or a pool that passes the gateway over, still drops them.
- **Changed, not proved.** A model that only reads text said the same of a black and a white picture, and was rejected. Each now has a word on it (`MediaTokensTest.aPictureThatTestsSightIsNotBlank`). The finder's mock reads no pixels, so it is still rejected. No real model was tried.
- **Open.** The probes count toward `max_model_calls`, so a budget of one call a row fails.

The tester also found [Z3147](Z3147-long-template-hides-a-blind-gateway.md). No tester has tried these changes.
