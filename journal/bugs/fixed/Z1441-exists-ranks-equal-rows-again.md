# Z1441. `EXISTS` in order of likeness sorts the pairs of every copy of a row

Status: fixed
Found by: an independent tester (a model), on EXISTS in order of likeness
Test: `RecallJoinTest.anExactExistsRanksThePartnersOfEqualRowsOnce`

The plain order searches once for equal rows, and sorts pairs where they are made. The new order numbered every row, and sent all pairs with their texts through an exchange.
With 50,000 rows of 50 texts and 2,000 partners, it made no call in 30 s, where `NOT EXISTS` took 0.6 s. It now searches for the distinct values that its condition reads, and joins them back.
Rows that cannot be read twice, or whose values are arrays, JSON or can be spelled in two ways, are still numbered. So are those of a `recall` below 1.
