# Z2457. With `instructions`, tags that the prompt asks for are cut
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

The row's text counted as the prompt only if there was no instruction. For `ai_complete`, both now do.

An independent tester (a model) then tried the fix, and found [Z3321](Z3321-tag-in-the-data-keeps-thoughts.md), whose fix narrows this one.

**Superseded** in 0.6.0 by [declared thoughts](../../declared-thoughts.md), which deleted these rules and their tests.
