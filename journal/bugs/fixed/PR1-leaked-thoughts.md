# PR1. A model's thoughts are committed as part of its answer
Status: fixed
Found by: an independent tester (a model), from public reports
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`, `StoredThoughtsTest`

**How it showed.** `ai_redact` gave `The name is Ana Pell.</think>[NAME] wants a refund.`, and stored it. Gemma's channel and two spellings of gpt-oss's stayed too, and a label after any of them failed its row.

**Cause.** A thought was known by its opening marker. Only `</think>` could stand alone, and only on a line of its own.

**Fix.** Any closing marker ends a thought, unless the request accounts for it ([C6](C6-answers-dropped-as-thoughts.md)). Where the row holds the marker, the reply may have as many on their own line, and after a sentence's end, as the row has.
A redaction or translation may have no more in all. Counting alone was rejected for other prose: a summary can name the tag twice, or not at all. For JSON, the longest end of the reply that parses is the answer, so its strings may hold anything.

**Stored answers.** A look-up does not have the row, so it cannot tell a leak from a copy. Three options:

- New keys buy every answer again.
- Rejecting every text with a marker buys the rightly copied ones again in each statement.
- Chosen: a new answer that keeps such a marker is stored with a leading zero byte, and one without that byte is a miss. So each doubtful answer is bought once more, and no other.

Tables that hold leaked answers are found by `WHERE answer ~ '</(seed:)?think>|\[/THINK\]|◁/think▷|<channel\|>|<\|channel\|>|assistantfinal'`.

**Limits.** A thought with no marker, or an unknown one, cannot be seen. That includes gpt-oss's bare `analysis` with no `assistantfinal` after it. For answers that name a marker unasked, see [Z960](Z960-answer-that-names-a-marker.md).
Stored answers with `</thinking>`, `</thought>`, `</reasoning>` or `[/THINK]` are served as they are, since prompts ask for those.

**Superseded** in 0.6.0 by [declared thoughts](../../declared-thoughts.md), which deleted these rules and their tests.
