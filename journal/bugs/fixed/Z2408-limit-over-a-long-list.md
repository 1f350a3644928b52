# Z2408. A LIMIT keeps the first rows of a list only up to 100 rows
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `ListOrderTest.aLimitKeepsTheFirstRowsThatPass`, `ListOrderTest.soItDoesBehindASubqueryOrWithNoCount`, `ListOrderTest.soItDoesInAJob`

With 101 `VALUES` under a model predicate, `LIMIT 3` left out a first row whose answer was slow. The test found the same behind a subquery, a union, a window, a shared query and a bare `OFFSET`.

**Fix.** Calls that a LIMIT stops keep the order of a list of any length. Nothing is sorted there, so an endless series still ends. Where the rows do not stream in order, `ListedRows` has them sorted first.

**Cost.** Such a LIMIT waits for its slowest early row, and is not searched in a learned order.

**Not covered.** A recursion, or a series of over ten million rows, may be endless. So it is not sorted behind a subquery or a join: see [Z3222](Z3222-limit-over-a-joined-recursion.md). An independent tester (a model) then found [Z3380](Z3380-limit-sorts-a-long-series.md).

Fixed later: [Z3199](Z3199-series-with-a-computed-end.md). Behind a subquery, a LIMIT does not stop a long series whose end is computed.
