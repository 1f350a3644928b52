# Z69. A row that quotes a thought's marker gets the model's reasoning in its answer
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

The fix for [C6](C6-answers-dropped-as-thoughts.md) caused it, and no release has it. A marker anywhere in the text turned its stripping off, so `ai_redact` could return the name that it was to hide.
A marker is now kept if the prompt asks for it, or if the text itself starts like a thought. In that case the answer may hold it as often as the text does, and one more is a thought.

**Superseded** in 0.6.0 by [declared thoughts](../../declared-thoughts.md), which deleted these rules and their tests.
