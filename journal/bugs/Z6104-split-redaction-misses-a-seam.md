# Z6104. A split redaction misses what it cuts through
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `OverflowTest.aRedactionInPartsFindsWhatLiesAcrossTheCut`

`ai_redact` with `on_overflow => 'split'` can miss a name or number that it cuts in two, and `released_by` then lets it go to any model. Do not split such texts.

**Cause.** Neither part's request sees the other side of the cut.

No fix has been tried.
