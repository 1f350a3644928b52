# Z3662. A LIMIT over a product of series no longer returns at once
Status: fixed
Found by: an independent tester (a model), on the fixes of queries
Test: `ListOrderTest.aLimitStopsAProductOfSeries`

Four series of 1,000 under `LIMIT 3` gave no row in 25 s, where 0.4.0 answered at once. The fix of [Z3222](Z3222-limit-over-a-joined-recursion.md) streams the leading list, and sorts the partners of each of its rows. It checked that each other list is short, but not their product.

`ListedRows` now writes no sort where one row has over ten million partners. The LIMIT then keeps any rows, as in 0.4.0, which is part of [Z3563](Z3563-long-list-in-second-place.md).
A left join or a subquery with no equality now also streams past a large table, which it held anyway. That part has no test.

The test was not run without the fix, and no tester has tried the fix.
