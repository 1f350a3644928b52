# Z2407. A WITH query that is read twice loses its order
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `ListOrderTest.aListKeepsItsOrderHoweverOftenItIsRead`

`string_agg(ai_complete(body), ' ')` over a recursion that was also counted joined the answers as they arrived.

**Cause.** Such a query is computed once and shared, and `SpellOutOrder` knew no order for shared rows.

**Fix.** A shared query puts out the keys of its order, and each reader that shows an order reads them. The pass first runs dry, to learn which shared queries are read in order.
Giving keys to all of them would be simpler, but could change the plans of other jobs, which would then redo their pieces. An independent tester (a model) then tried a few statements, and found no fault.
