# Z6840. An `UPDATE` changes a column by which a policy chooses a volatile function's rows
Status: fixed
Found by: a developer (a model), looking for the cause of Z6601 elsewhere
Test: `RowPoliciesTest.aVolatileFunctionReadsTheColumnsOfItsTablesPolicies`

Under the policy `spare = 0`, `UPDATE t SET spare = unused_rows()` went through, though the function counts the visible rows of `t` and would see fewer after each one.

**Cause.** An `UPDATE` is refused only if the function reads a column that it sets. A policy reads copies of the columns, so that it needs no grant on them, and those were not counted.

**Fix.** `Policies.restrict` notes the copies as a read of the table. The test was seen to fail first.
