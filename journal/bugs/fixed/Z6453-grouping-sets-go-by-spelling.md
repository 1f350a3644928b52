# Z6453, Z6451. Grouping sets that spell one column in two ways give NULLs, and `GROUP BY t.c` can be ambiguous
Status: fixed
Found by: an independent tester (a model), on queries and search
Test: `DialectTest.groupByFindsAColumnHoweverItIsSpelled`

`SELECT c.region, region ... GROUP BY GROUPING SETS ((c.region, id), (region))` gave NULL in one column of each row. And `GROUP BY customer.region` failed with 42702 if two other tables had a column called `customer`.

**Cause.** `SelectList.groupKey` found a key's result column by its spelling, and two columns are two keys. It also looked up the first part of a qualified name as a column.

**Fix.** A key that is no position or result name stands for the first column with an equal term. Only a name of one part is looked up as a column. The test compares generated spellings with PostgreSQL, and was seen to fail first.

**What is left.** A computed column is compared only once it is bound, since it may need all the keys. So in `SELECT upper(c.r), upper(r) ... ROLLUP (2, upper(r))` both keys are the second column, as the SQL standard has it, where PostgreSQL takes the first for the expression.

That remainder is Z6841. The fix first took two parameters with equal arguments for one column, which `DialectTest.functionsCopiedColumnsAndReturningAgree` found.
