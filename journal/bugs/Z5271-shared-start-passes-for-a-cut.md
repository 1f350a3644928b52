# Z5271. A start that texts share passes for a cut input
Status: open
Found by: a maintainer (a model), on fixing Z5270
Test: `DoubtfulRepliesTest.norIsAStartThatTextsShare`

A server may count only the tokens that its KV cache lacked, and report no cached ones. If the rows' own texts share a long start, as in `ai_complete(rules || body)`, its count then looks like [a cut](Z5106-cut-prompt-is-accepted.md).
The row fails as `input_too_long` if the rest of its text has 500 tokens or more, and is under about half of the whole. 0.5.0 answered it. This was shown with a mock, and no real server was tried.

Pass the shared part as `instructions`, or set the model's `max_input_bytes`, which replaces the check.

No fix was tried. One reply cannot tell the two cases apart, and a worker does not know which texts other workers and clients have put in the server's cache.
