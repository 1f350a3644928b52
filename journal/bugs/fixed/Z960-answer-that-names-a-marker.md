# Z960. An answer that names a thought's marker loses its start
Status: fixed
Found by: an independent tester (a model), on the fix of [PR1](PR1-leaked-thoughts.md)
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

`ai_complete` gave `tag, which you should strip.` for `It ends with the </think> tag, which you should strip.`, and stored it. Code and `<reasoning type="a">...</reasoning>` were cut too.
The one exception, a marker between two quotes, leaked the thought in `Say "late"</think>"Late"`. No release had the cuts.

A closing marker that the request does not hold now stays if it is in Markdown's code, in one quoted or bold word, or a word in a sentence that goes on. An opening tag may have attributes.

Dropping only markers after a sentence's end was rejected, since thoughts also end with a number or a quote. Failing each doubtful row would fail many rows of such a model.

**Limit.** An answer that shows a model's raw output unasked, outside code, cannot be told from that output.

**Superseded** in 0.6.0 by [declared thoughts](../../declared-thoughts.md), which deleted these rules and their tests.
