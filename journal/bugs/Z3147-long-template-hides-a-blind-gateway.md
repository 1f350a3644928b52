# Z3147. A gateway that drops pictures is not found if it bills a long template
Status: open
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `DoubtfulAnswersTest.aBlindGatewayIsFoundThoughItsTemplateIsAsDearAsAPicture`

The check of [Z2150](Z2150-dropped-attachment-is-answered.md) started only if a reply billed about its text. With 70 more tokens there was no probe, and 600 wrong answers were committed, as in 0.4.0.

**Fixed in part.** It now starts if a reply reports no usage, or bills less than half the usual for its files: 127 tokens for the smallest picture, and 750 for a page. The probes' bills are compared with that of a probe without a file, so the template cancels out. Any answer with the word NONE counts as the same. Three tests named `aBlindGatewayIsFoundThough...` pass. At first a fixed, tiny count of tokens passed for a bill and convicted a gateway, which Z2106's script showed. Such a count is now ignored.

**Open.** A longer template, recordings, and a model that varies its answers without that word. One reply cannot tell a long template from a picture, so only probing every gateway would find it.

**Tried and undone.** With every gateway probed, the test passed. But sound gateways were then billed for probes too: in `aJobWithADeadlineUsesTheFlexTierButNoBatch` they added 22% to the bill, at the standard tier. It brings [Z3324](Z3324-check-of-sight-costs-answers.md) to every gateway.

**No whole fix is possible.** Under `LIMIT 1` or `max_model_calls = 1` a statement may make one call. A sound gateway that bills 1,000 tokens for the picture, and a blind one that bills them for its template, can answer it with the same bytes. The first statement must succeed and the second must fail. Probing only statements that have room would narrow the bug, at that cost to all of them.
