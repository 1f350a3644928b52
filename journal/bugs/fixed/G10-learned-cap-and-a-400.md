# G10. The learned cap fails good rows where a cut-off is a 400
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.aRefusalUnderALearnedCapIsAskedAgainWithTheFullOne`

Where a cut-off is a 400, the longest answers were retried under the learned cap until they were convicted. Any failure now ends a row's use of the learned cap, and a first failure is no evidence.
A retry therefore takes the full cap from the token limit. See [the shared design](C2-nulls-behind-a-cache.md).
