# X1. `NOT IN (subquery)` returns no rows because of a NULL that the subquery does not return
Status: fixed
Found by: an independent tester (a model), on query execution
Test: `DialectTest.inSeesOnlyTheNullsThatItsSubqueryReturns`

`d NOT IN (SELECT day FROM orders WHERE day IS NOT NULL)` returned nothing if any row of `orders` had a NULL. `join.Build` asked `Block.hasNull()`, which for a filtered view
of a block asks the whole dictionary. It now asks about the view's own rows. The one other caller, `RankIndex.of`, only gives up a faster index.
The check reads the keys of an `IN` subquery once more, and only if the block may hold a NULL.
