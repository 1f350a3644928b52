# Z3383. A full refresh takes about ten times as long as in 0.4.0
Status: fixed
Found by: an independent tester (a model), on the fixes of views and queries
Test: `StackedViewsTest.aFullRefreshStoresOnlyWhatDiffers`

It was the cost of [keeping equal rows' identities](../../kept-identities.md): both versions were read and paired, and the new rows were written twice. Embeddings took 20 to 28 times as long, until their digest took each number's bits.

A full refresh now stores only what differs. With the same rows, as reported, or with all of them changed, it takes under three times the first. In between it takes four to seven times: [the figures](../../kept-identities.md#storing-only-the-difference).
