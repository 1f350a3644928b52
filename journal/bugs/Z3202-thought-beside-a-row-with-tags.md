# Z3202. A thought leaks if it ends within a line and the row has the same tags
Status: open
Found by: an independent tester (a model), on the fixes of replies
Test: `RealRepliesTest.aThoughtThatEndsWithinALineIsCutThoughTheRowHasSuchTags`

If the row holds `<think>` tags, the reply `my own chain</think>Polite` is returned whole, as it was in 0.4.0. A closing tag within a line looks like a quotation of the row. No fix was tried.
