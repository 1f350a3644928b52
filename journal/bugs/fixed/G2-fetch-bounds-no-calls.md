# G2. FETCH and a driver's row limit bound no calls for most queries that LIMIT does bound
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `MovedCallsTest.aFetchBoundsCallsBelowALargerLimit`, `MovedCallsTest.aFetchBoundsCallsAsALimitDoes`, `RandomCallsTest.fetchingInPartsLosesNoRow`

Over 6,000 tickets, sorted, windowed and grouped queries made 5 to 26 calls with `LIMIT 5`, and 6,000 with `FETCH 5` or a driver's limit of 5.
`PaceCalls` started only at a `Rel.Limit`, and a client's limit paced only the calls at the very top of the plan.

**Fix.** The planner now starts from the client's demand as it does from a LIMIT, and uses the first fetch's size only for estimates. `DemandOperator`, at the end of the
root task, tells the calls how many rows the client still lacks. At first it passed on rows beyond those, and a gate, which runs ahead of what is taken from it, then
kept on asking. It now takes no page until more rows are wanted.

The cost: with a fetch size, such a query runs its calls in one task, after a sort, and no further ahead than the fetch. A client that wants all rows at the full quota
should set no fetch size, or a large one.

If such a query also had a LIMIT of its own, that count alone paced the calls: `FETCH 10` under `LIMIT 5000` made 2,674, where the test allows 42. The client's demand now passes
through that LIMIT, as an outer LIMIT's does in [M8](M8-more-limits-that-stop-nothing.md), and the same fetch makes 11.
