# Z143. A value that equals a ROLLUP key becomes NULL, and two other small differences
Status: fixed
Found by: an independent tester (a model), on analysts' answers, comparing with PostgreSQL
Test: `DialectTest.functionsCopiedColumnsAndReturningAgree`

Before the fix the test differed from PostgreSQL in five statements.

- A constant in the select list was taken for a key that it merely equalled. It is now a key only if `GROUP BY` names it. An argument that repeats another gets a variable of its own in a function with grouping sets.
- `ntile` took its argument from a partition's first row even if that was NULL. It now starts at the first that is not.
- After `ALTER ... TYPE`, a quoted default was read in the new type. It now keeps a cast to the old one.

The tester also saw that `CUBE (g, p.g)` over `USING (g)` is two keys here and one in PostgreSQL. That was not changed.
