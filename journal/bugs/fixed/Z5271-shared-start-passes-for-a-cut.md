# Z5271. A start that texts share passes for a cut input
Status: fixed
Found by: a maintainer (a model), on fixing Z5270
Test: `OddGatewaysTest.aCachedStartThatIsNotCountedIsNoCutAndNoRowIsBoughtTwice`

A server may count only the tokens that its KV cache lacked, and report no cached ones. If the rows' own texts shared a long start, as in `ai_complete(rules || body)`, its count looked like [a cut](Z5106-cut-prompt-is-accepted.md), and the row failed as `input_too_long`. This was shown with a mock.

Such a reply now waits until the size of the context is known. [What a reply means](../../what-a-reply-means.md#cut-inputs) has the reasons.
