# Z5512. A server's cache hides that it has cut an input
Status: open
Found by: an independent tester (a model), on the fix of Z5271
Test: none yet

Thirty texts share their first 5,100 tokens. A mock server with a context of 2,048 tokens cuts each, answers about the rest, and caches the start. Without the cache, every row fails as `input_too_long`, as it should. With it:

| The server's usage | Answers about a cut text that are committed and stored |
|---|---|
| `prompt_tokens` 2,048, of which 2,047 are `cached_tokens` | 29 of 30 live, and 30 of 30 in a batch |
| Only the tokens that were not cached | 29 of 30, even after the first row has shown the cut |

**Cause.** `CutInputs.check` adds the cached tokens to the input's, since some gateways leave them out. For the others that nearly doubles the count. And it takes a count under 500 for a gateway that does not count.

**Until then,** cut long texts yourself, to what the server's context holds.

The tester also saw the opposite cost. At a server with room for such texts, which counts only uncached tokens, all 60 good answers of a batch were thrown away and bought again live.
