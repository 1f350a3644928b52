# Z3202. A thought leaks if it ends within a line and the row has the same tags
Status: fixed
Found by: an independent tester (a model), on the fixes of replies
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

If the row holds `<think>` tags, the reply `my own chain</think>Polite` is returned whole, as in 0.4.0. A closing tag in the middle of a sentence looks like a quotation of the row. One after a sentence, or on its own line, does end the thought.

**Two fixes were tried and undone,** since each cut right answers: ending the thought at [any tag that is not plainly named](Z3682-named-tag-cuts-an-answer.md), and then at [one that touches a word](Z3827-quoted-leak-cuts-an-answer.md). A leak leaves the answer whole and shows by its tag. A cut does neither.

**No fix is possible.** For one row, `Stray </think> Tag in Replies` is a right title from a model that did not think, and a thought and a title from one that did. Request and reply are the same bytes, and the right answers differ. Learning what the model usually does cannot decide it, since some models think only about some rows. Nor can the row's tags be escaped: its text is promised to reach the model unchanged.

**Fixed in 0.6.0** by [declared thoughts](../../declared-thoughts.md). Under `thought_end = '</think>'` the answer follows the one marker. While the option is unset, such a reply fails its row.
