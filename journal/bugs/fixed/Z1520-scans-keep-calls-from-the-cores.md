# Z1520. Large scans keep the thread that sends calls waiting for a core
Status: fixed
Found by: a developer (a model), with `lanternfish bench shares`
Test: `DriverPoolTest.onlyLargeQueriesThatCompeteForTheCoresYieldToOtherThreads`

One user's scans filled two threads a core, at the same priority as every other thread. A quarter of the quota then went unused.

Turns that go by weight then ran at [a lower priority](../../fair-shares.md#background-threads), and now take only [the spare cores](../../spare-cores.md).
