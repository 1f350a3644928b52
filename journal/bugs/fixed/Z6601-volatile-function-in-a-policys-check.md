# Z6601. A write of several rows passes a `WITH CHECK` that PostgreSQL refuses
Status: fixed
Found by: an independent tester (a model), on row policies
Test: `RowPoliciesTest.aVolatileFunctionInAPolicyIsRefusedAsInTheStatement`

The check was `orders_of(author) < 3`, with a volatile function that counts the table's rows. One `INSERT` stored 100. The same call in the statement's own `WHERE` fails with 0A000.

**Cause.** `VolatileReads` guarded the rows before the checks were bound, and so never saw their calls.

**Fix.** `PolicyChecks` binds its conditions first, and is given the guarded rows last. The test puts generated conditions in a policy and in the statement, and compares the outcomes. It was seen to fail first.

**Cost.** Such a write of several rows fails with 0A000, unless the function is `STABLE`.
