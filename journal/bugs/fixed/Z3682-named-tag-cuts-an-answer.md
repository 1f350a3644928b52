# Z3682. An answer that names its row's `</think>` loses its beginning
Status: fixed
Found by: an independent tester (a model), on the fixes of calls and batches
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

The first fix of [Z3202](Z3202-thought-beside-a-row-with-tags.md) cut at any unopened tag that was not plainly a word in an English sentence, so titles, brackets and Chinese were cut. A narrower rule [failed too](Z3827-quoted-leak-cuts-an-answer.md), so none is left. No release had the bug.

**Superseded** in 0.6.0 by [declared thoughts](../../declared-thoughts.md), which deleted these rules and their tests.
