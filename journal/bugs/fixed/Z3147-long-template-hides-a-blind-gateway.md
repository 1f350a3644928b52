# Z3147. A gateway that drops pictures is not found if it bills a long template
Status: fixed
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `SightTest.aBlindGatewayGetsNoRowUnderAnyBillLimitBudgetOrThrottling`, `DoubtfulAnswersTest.aBlindGatewayWithADearTemplateIsFoundUnderALimit`

The check of [Z2150](Z2150-dropped-attachment-is-answered.md) started only if a reply billed about its text. With 70 more tokens there was no probe, and 600 wrong answers were committed, as in 0.4.0.

**Fixed in part.** A statement with no LIMIT, budget or daily limit now checks every gateway, whatever it bills. Templates of 1,000 and 30,000 tokens went unnoticed before, and are now found. Other statements check only if a reply reports no usage, or bills less than half the usual for its files: 127 tokens for the smallest picture, and 750 for a page. The probes' bills are compared with that of a probe without a file, so the template cancels out. Any answer with the word NONE counts as the same. A fixed, tiny count of tokens is ignored, since it once passed for a bill and convicted a gateway.

**Cost.** A sound gateway gets one probe from each worker every ten minutes, for pictures and for PDFs each, or up to three if the model misreads the first. Answers are held until then, and are lost if the statement ends meanwhile. No real model was tried.

**Tried and undone.** The first try probed under every statement, and at the standard tier. It added 22% to the bill of `aJobWithADeadlineUsesTheFlexTierButNoBatch`, and brought [Z3324](Z3324-check-of-sight-costs-answers.md) to every gateway. Probes now go in the flex tier if the rows did. A check that no bill gave cause for is skipped if a pool passes the gateway over, or if the probe is over the token limit, so it buys no answer twice and holds none for ever. At first such a check also cleared later bills that lacked their files, and Z2150's script showed a gateway go blind unnoticed. Those bills now get a check of their own.

**Open.**
- *Under a LIMIT or a budget.* With `LIMIT 1` or `max_model_calls = 1` a statement may make one call. A sound gateway that bills 1,000 tokens for the picture, and a blind one that bills them for its template, can answer it with the same bytes. The first statement must succeed and the second must fail. A larger budget is no different, since the rows may need all of it.
- *Between checks.* A gateway that goes blind and bills the same is found only by the next one.
- *A gateway that answers no probe.* A routine check is [skipped after 15 s](Z4444-throttled-routine-probe-holds-answers.md), or in an outage, and the answers are used.
- *A model that guesses.* Three different wrong words at equal bills can come from a blind model, or from a weak one behind a gateway that counts only text.
- *Recordings.* They are not checked. That needs probes with speech, and a real model to try them on: one that calls a tone no recording would be refused for good.

**Fixed in 0.6.0** by [a proof of sight](../../proof-of-sight.md), which comes before any row and outside LIMITs and budgets. Recordings are refused unless they are vouched for. A gateway that goes blind between proofs is a stated limit.
