# Z3222. Behind a subquery, a LIMIT keeps any rows of a recursion
Status: open
Found by: a developer (a model), fixing Z2408
Test: `ListOrderTest.soItDoesForARecursionBehindASubquery`

A join or a subquery spreads the rows over the workers. [Z2408](Z2408-limit-over-a-long-list.md)'s fix sorts them again, but not those of a recursion or of a series of over ten million rows.
Those may be endless, and a sort would turn a query that ends into one that hangs. A fix needs a join that streams one side in order.
