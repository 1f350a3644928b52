# G2. FETCH and a driver's row limit bound no calls for most queries that LIMIT does bound
Status: open
Found by: an independent tester (a model), on real gateways' habits
Test: `MovedCallsTest.aFetchBoundsCallsBelowALargerLimit`; the fixed part: `MovedCallsTest.aFetchBoundsCallsAsALimitDoes`, `RandomCallsTest.fetchingInPartsLosesNoRow`

Over 6,000 tickets, sorted, windowed and grouped queries made 5 to 26 calls with `LIMIT 5`, and 6,000 with `FETCH 5` or a driver's limit of 5.
`PaceCalls` started only at a `Rel.Limit`, and a client's limit paced only the calls at the very top of the plan.

**Fixed.** The planner now starts from the client's demand as it does from a LIMIT, and uses the first fetch's size only for estimates. `DemandOperator`, at the end of the
root task, tells the calls how many rows the client still lacks. At first it passed on rows beyond those, and a gate, which runs ahead of what is taken from it, then
kept on asking. It now takes no page until more rows are wanted.

The cost: with a fetch size, such a query runs its calls in one task, after a sort, and no further ahead than the fetch. A client that wants all rows at the full quota
should set no fetch size, or a large one.

**Open.** If such a query also has a LIMIT of its own, that count paces the calls, and a smaller fetch does not. It is the same gap as [M8](M8-more-limits-that-stop-nothing.md).

