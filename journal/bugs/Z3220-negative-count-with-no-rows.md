# Z3220. Some negative counts are still no error if there are no rows
Status: open
Found by: a developer (a model), fixing Z1320
Test: `MovedCallsTest.aNegativeCountThatIsLookedUpFailsThoughThereAreNoRows`

`LIMIT (SELECT -1)` over no rows returns none, where PostgreSQL fails with 2201W. So does a count from outer rows that call a model, or that a later join, condition or LIMIT may still drop.

Testing those outer rows early would fail a query for a row that the model, or the condition, leaves out. That is worse than the missing error. The first version of the fix did that in two of six test queries. A fix would test the count above all that drops rows.
