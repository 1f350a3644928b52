# C22. "100 rows in a row" does not apply to `ai_agg` or `split`
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `GoodRowsTest.textsTooShortToHalveCountAmongRowsThatAllFail`

When every request was refused as too long, `ai_agg` and `'split'` gave only NULLs. "Too long" was believed, and left out of the run of failed rows, even for a text too short to halve. The owner and the
asker now share one test of what will be halved (`Chunking`), and any other text needs the usual proof. Its probes are then refused too, which fails the statement. See [the shared design](C2-nulls-behind-a-cache.md).
