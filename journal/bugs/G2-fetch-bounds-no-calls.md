# G2. FETCH and a driver's row limit bound no calls for most queries that LIMIT does bound
Status: open
Found by: an independent tester (a model), on real gateways' habits
Test: `MovedCallsTest.aFetchBoundsCallsAsALimitDoes`

**How it showed.** Over 6,000 tickets, sorted, windowed and grouped queries made 5 to 26 calls with `LIMIT 5`, and 6,000 with `FETCH 5` or a driver's
limit of 5.

**Cause.** `PaceCalls` starts only at a `Rel.Limit`. A client's limit paces only the calls at the very top of the plan.

**A fix would** defer and pace from the root, by the rows that the client lacks. A real `Rel.Limit` there would cut the result off. None has been
tried.
