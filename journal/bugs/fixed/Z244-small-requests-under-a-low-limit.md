# Z244. At one request a second, embeddings stay at 16 texts a request
Status: fixed
Found by: an independent tester (a model), on the fix for P4
Test: `EmbeddingBacklogTest.embeddingsComeToFillTheirRequestsAtOneASecond`

**How it showed.** Under `requests_per_second = 1`, request after request carried 16 texts, where they used to grow to 256. A test on a real cluster passed by luck, so the test drives the backlog alone, and found 16 after 8 s.

**Cause,** by arithmetic. An operator keeps as many rows at the owners as left lately, which at that pace is 1.58 times the last request. It starts rows in steps of 16, so 25 became 16 again. Only the timing
of answers had shaken it loose, and P4 changed that timing.

**Fix.** It now keeps at least a usual request's rows there: 64 texts to embed, or a pack. From 64 the same factor climbs.

**Cost.** A client that stops reading can leave that many rows asked about, from 16.

The fix's commit overwrote the three earlier tests of `BacklogTest`. A tester saw that, and they are back unchanged.
