# Z5. A query string succeeds, but half of its transaction is lost

Status: fixed
Found by: an independent tester (a model), on suspected faults of reruns
Test: `RebindingTest.anAnalyzedWriteDoesNotCommitTheGatewayThatItCalls`, `RebindingTest.aStringIsNotRunAgainWithoutItsAnalyzedWrite`

A string made a gateway, ran `EXPLAIN ANALYZE INSERT` on it, and then met a conflict. It succeeded without the inserted rows. The
early commit for the gateway reset `Rerun`, which forgot that the running statement could not be repeated.

The fix of [K1](K1-failed-query-string-commits.md) removes that commit, the only one in the middle of a statement. The first test
shows that the string is refused and leaves nothing. The second shows that such a write, on a gateway that exists, gives 40001 after a conflict.

The tester's script waits for the string's last call, which is now never made, so it stops at its own assertion. The tests above replace it.
