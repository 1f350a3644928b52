# Z3202. A thought leaks if it ends within a line and the row has the same tags
Status: fixed
Found by: an independent tester (a model), on the fixes of replies
Test: `RealRepliesTest.aThoughtThatEndsWithinALineIsCutThoughTheRowHasSuchTags`, `RealRepliesTest.anAnswerMayQuoteItsRowsTagsAfterAnyThought`

If the row holds `<think>` tags, the reply `my own chain</think>Polite` is returned whole, as it was in 0.4.0. A closing tag within a line looks like a quotation of the row.

The reply's first closing tag now ends a thought unless the reply has opened it, talks about it, or has copied it with the characters before it. If the row has a lone closing tag, answers are likely to name it, so the tag must also touch the word before it. Both tests were seen to fail. Whether a tag is the row's remains a guess, which is [Z3146](Z3146-tag-asked-for-by-example-is-cut.md). No tester has tried this.
