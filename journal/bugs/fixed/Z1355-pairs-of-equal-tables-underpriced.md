# Z1355. EXPLAIN misses the pairs of two tables of one size
Status: fixed
Found by: a developer (a model), on fixing Z1350
Test: `PricesTest.aQueryUsesAboutWhatWasEstimated`

A call with one argument from each side of a join was priced for n rows and not n x n, if both tables had n rows. The sides are now counted apart.
