# Z3202. A thought leaks if it ends within a line and the row has the same tags
Status: open
Found by: an independent tester (a model), on the fixes of replies
Test: `RealRepliesTest.aThoughtThatEndsAfterASpaceIsCutThoughTheRowHasSuchTags`

If the row held `<think>` tags, the reply `my own chain</think>Polite` was returned whole, as in 0.4.0. A closing tag within a line looks like a quotation of the row.

**Fixed in part.** The reply's first closing tag now ends a thought if it touches the word before it, and the reply has neither opened nor copied it (`aThoughtThatEndsWithinALineIsCutThoughTheRowHasSuchTags`, seen to fail).

**Open.** A tag after a space, or in a script without spaces. Cutting there too was tried, and [cut right answers](Z3682-named-tag-cuts-an-answer.md): `Stray </think> Tag in Replies` has the same shape.

**No whole fix is possible.** For one row, `Stray </think> Tag in Replies` is a right title from a model that did not think, and a thought and a title from one that did. Request and reply are the same bytes, and the right answers differ. Learning what the model usually does cannot decide it, since some models think only about some rows. Nor can the row's tags be escaped: its text is promised to reach the model unchanged.
