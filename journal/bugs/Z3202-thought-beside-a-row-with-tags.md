# Z3202. A thought leaks if it ends within a line and the row has the same tags
Status: open
Found by: an independent tester (a model), on the fixes of replies
Test: `RealRepliesTest.aThoughtThatEndsAfterASpaceIsCutThoughTheRowHasSuchTags`

If the row held `<think>` tags, the reply `my own chain</think>Polite` was returned whole, as in 0.4.0. A closing tag within a line looks like a quotation of the row.

**Fixed in part.** The reply's first closing tag now ends a thought if it touches the word before it, and the reply has neither opened nor copied it (`aThoughtThatEndsWithinALineIsCutThoughTheRowHasSuchTags`, seen to fail).

**Open.** A tag after a space, or in a script without spaces. Cutting there too was tried, and [cut right answers](Z3682-named-tag-cuts-an-answer.md): `Stray </think> Tag in Replies` has the same shape.
