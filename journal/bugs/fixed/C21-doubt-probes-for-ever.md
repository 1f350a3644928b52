# C21. A statement in doubt probes for ever
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `GoodRowsTest.textsTooShortToHalveCountAmongRowsThatAllFail`

With every row failed and the probe refused too, no call counted as waiting, so the refusals were never reported and the statement probed for ever. A probe that a doubt waits for now counts as waiting.
The usual way there is gone too: rows that are refused as too long now wait for proof, and the refused probes fail the statement. See [the shared design](C2-nulls-behind-a-cache.md).
