# Z3147. A gateway that drops pictures is not found if it bills a long template
Status: open
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `DoubtfulAnswersTest.aBlindGatewayIsFoundThoughItsTemplateIsAsDearAsAPicture`

The check of [Z2150](Z2150-dropped-attachment-is-answered.md) started only if a reply billed about its text. With 70 more tokens there was no probe, and 600 wrong answers were committed, as in 0.4.0.

**Fixed in part.** It now starts if a reply reports no usage, or bills less than half the usual for its files: 127 tokens for the smallest picture, and 750 for a page. The probes' bills are compared with that of a probe without a file, so the template cancels out. Any answer with the word NONE counts as the same. Three tests named `aBlindGatewayIsFoundThough...` pass. At first a fixed, tiny count of tokens passed for a bill and convicted a gateway, which Z2106's script showed. Such a count is now ignored.

**Open.** A longer template, recordings, and a model that varies its answers without that word. One reply cannot tell a long template from a picture, so only probing every gateway would find it. That was not built: each worker's probes would pass the n calls that a LIMIT allows, and bring [Z3324](Z3324-check-of-sight-costs-answers.md) to every gateway.
