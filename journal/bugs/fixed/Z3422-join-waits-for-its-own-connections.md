# Z3422. Under a small connection limit, a join waits for its own connections
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `PostgresCatalogTest.bothSidesOfAJoinGetConnectionsUnderASmallLimit`

With `CONNECTION LIMIT 5`, one side's parts took all connections and held them while they waited for the other side, which failed after two minutes.

**Fix.** A statement with several scans divides the connections that are free at its snapshot among them. The tests were seen to fail first. No tester has tried the fix. Still open in part: [Z3547](../Z3547-fewer-connections-than-scans.md).
