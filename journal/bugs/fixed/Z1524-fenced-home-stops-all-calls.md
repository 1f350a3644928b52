# Z1524. All calls stop after a slow worker is fenced off
Status: fixed
Found by: a developer (a model), with `lanternfish bench night`
Test: `SlowOwnerTest.callsThatWaitedLongForAHomeAreGivenUpCheaply`

A call whose shard was being handed over asked for its home every 50 ms, and each try chained one more future. When the hand-over failed after 10 s, every link of every chain made an exception with a stack trace.
In one run, that and its garbage kept all four owners from sending anything for 30 s, until the run was stopped. In the test, 300 calls allocated 965 MB.

A call now keeps one future, and a table's calls share one exception.
