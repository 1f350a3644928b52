# C6. Parts of answers are silently dropped as "thoughts"
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

`<reasoning>...</reasoning>`, `[THINK]` and a lone `</think>` were stripped from every reply, even where the prompt asked for them or `ai_redact` was copying them. For prose, a marker that the prompt
asks for, or that is copied from the text, is now kept. A leading `<think>` is still always dropped, as the manual says, since models write it whatever they are asked. JSON answers are read as before.

No key changed, so answers that were cut stay until they expire or are cleared. `Text.isAnswer` now rejects only a leading `<think>`, so an answer that format 1 stored with a thought in another marker is served as it was stored.
Each prose request's text is scanned once more.

**Superseded** in 0.6.0 by [declared thoughts](../../declared-thoughts.md), which deleted these rules and their tests.
