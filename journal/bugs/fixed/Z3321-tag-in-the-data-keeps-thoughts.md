# Z3321. A tag in the row's data makes `ai_complete` return thoughts
Status: fixed
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

The fix of [Z2457](Z2457-instructions-hide-asked-tags.md) took any marker in the row for a request. Beside `instructions`, a row now asks only for `<thinking>`, `<thought>` or `<reasoning>`, and only by an opening tag alone or a pair with no words in it. That is a guess, and [Z3146](Z3146-tag-asked-for-by-example-is-cut.md) is where it errs. No tester has tried this fix.

**Superseded** in 0.6.0 by [declared thoughts](../../declared-thoughts.md), which deleted these rules and their tests.
