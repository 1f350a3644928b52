# Z3562. The calls of a view that hides rows by an answer count those rows
Status: open
Found by: a developer (a model), with a generated test of hidden rows
Test: `HiddenRowsTest.noCountOfCallsTellsHowManyRowsAreHidden`

The reader pays for such a view's calls. So `EXPLAIN ANALYZE` showed 39,166 cache hits for a view of 12 rows. Tokens, budgets and the count of failed rows tell as much.

No fix was tried. Hiding the figures would leave the budgets, which give the same count by bisection. A fix would bill these calls to the view's owner. Any reader could then spend the owner's money, and no budget of the reader's could bound that without giving the count away.
