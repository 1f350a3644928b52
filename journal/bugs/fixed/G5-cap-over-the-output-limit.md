# G5. `ai_translate` and `ai_redact` fail ordinary texts on a model with an output limit
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.aCapOverTheModelsLimitIsLowered`, `GoodRowsTest.aCapThatWasLoweredByMistakeCutsNoAnswerOff`

A translation of 3 kB asked for 4,579 tokens, which a model with a limit of 4,096 refuses in words that we did not know. The cap is now halved after any unexplained refusal.
Halving alone was not enough: an answer of 3,000 tokens is then cut off at 2,289, and a passing 400 lowers a cap for no reason. So a cut-off under a lowered cap raises the floor by a quarter, and the
search starts again from the full cap. Each such cut-off is billed. `ai_agg` and `'split'` also halve a text that is convicted of a refusal in unknown words. See [the shared design](C2-nulls-behind-a-cache.md).
