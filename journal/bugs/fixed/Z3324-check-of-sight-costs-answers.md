# Z3324. The check of sight drops paid answers, and fails statements that worked
Status: fixed
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `SightTest.aSoundGatewaysProofsCostTheStatementNothing`, `DoubtfulAnswersTest.aBudgetOfOneCallARowIsEnoughWhereOnlyTextIsCounted`

The fix of [Z2150](Z2150-dropped-attachment-is-answered.md) did three kinds of harm at a gateway that counts only text. It stays, since that bug stored wrong answers.

- **Mended.** After 5 s of 429s, held values were dropped: 200 were billed for 150 rows. They now stay held, through an outage too (`DoubtfulAnswersTest.valuesStayHeldWhileTheCheckOfSightIsTurnedAway`). A pool that passes the gateway over still drops them.
- **Mended.** A model that could not read the probes was rejected. It is now trusted if its answer or its bill differs from that of a probe with no file (`aModelThatGetsTheProbesAndCannotReadThemIsTrusted`). No real model was tried.
- **Open.** The probes count toward `max_model_calls`, so a budget of one call a row fails. Within that budget a blind gateway cannot be told from this one. Leaving the probes out would break the budget at the gateway, and skipping them would bring the wrong answers back.

The fix of [Z3147](Z3147-long-template-hides-a-blind-gateway.md) brings the probes, and so the open part, to gateways that report no usage or bill little for a file. Other gateways are probed only where no LIMIT or budget counts the calls. No tester has tried these changes.

**Fixed in 0.6.0** by [a proof of sight](../../proof-of-sight.md). No answer is held, and probes are outside budgets. A model that cannot read the digits needs `vouch_for`.
