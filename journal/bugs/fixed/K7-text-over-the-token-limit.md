# K7. One text over the token limit stops a job for ever, and fails a whole query under the `null` policy
Status: fixed
Found by: an independent tester (a model), on what the journal and the manual admit
Test: `GoodRowsTest.aTextOverTheWholeTokenLimitFailsItsRowUnsent`

One text of more tokens than `tokens_per_minute` was reported as an outage for ever. Waiting is right when the limit is too low for ordinary rows, which `BlameTest` still demands. So a row now fails,
unsent and as too long, only if its text alone is over the whole limit and the site's other rows have answers. `'split'` and `ai_agg` then halve it. A text between an owner's share and the whole limit still waits, with its reason.
