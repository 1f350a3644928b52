# Z302. At 30 requests a minute or fewer, embeddings stay at 64 texts a request
Status: fixed
Found by: an independent tester (a model), on the fixes of the call path
Test: `EmbeddingBacklogTest.embeddingsComeToFillTheirRequestsAtThirtyAMinute`

This is a case that the fix of [Z244](Z244-small-requests-under-a-low-limit.md) misses. The rows are right, but a statement takes four times the requests and time that it needs.
At 50 requests a minute, requests grow to 256 texts. The test still got 64 at the thirtieth request.

`Backlog`'s count of the rows that left lately faded in 1 s, whatever the gap between permits. With a gap of 2 s it peaked at 74, and rows start in
steps of 16, so it stayed at 64. It now fades with that gap, where that is longer. In the finder's script the seventh request has 256 texts.
