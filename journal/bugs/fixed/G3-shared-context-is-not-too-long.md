# G3. Good rows become NULL when llama.cpp's shared context is full
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.rowsThatFillASharedContextOnlyTogetherAreSentAlone`, `GoodRowsTest.aGatewaysWordThatARowIsTooLongIsNotProof`

llama.cpp fails every running request with 500 "Context size has been exceeded" when together they fill its context. We believed that at once for an owner's first 100 rows. Such words now convict
nobody. A row that gets those very words is from then on sent only when its worker has nothing else open at the gateway, since two long suspects would otherwise be retried together and fail each
other. The worker's other requests wait meanwhile. Other owners' requests do not, so behind several owners only the evidence protects the row. See [the shared design](C2-nulls-behind-a-cache.md).
