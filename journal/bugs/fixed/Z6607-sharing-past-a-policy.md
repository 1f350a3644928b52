# Z6607, Z6608. With `users_may_share = off`, `CASCADE` and a copy within one table pass on hidden rows
Status: fixed
Found by: an independent tester (a model), on row policies
Test: `RowPoliciesTest.whileSharingIsOffNeitherACascadeNorACopyWithinATableShowsHiddenRows`

An owner who may not drop a restrictive policy could drop its function, table or column with `CASCADE`. And `INSERT INTO notes SELECT 'everyone', body FROM notes` showed a private row to all.

**Cause.** The cascade asked for no privilege. The check on copies left out the target, since an `UPDATE` reads the rows that it changes.

**Fix.** A cascade to a restrictive policy needs what `DROP POLICY` does. A table with row-level security that is read in `FROM`, also in a subquery or function, counts as a source of its own. The test was seen to fail first.

**Cost.** With sharing off, `INSERT ... WHERE NOT EXISTS` against its own table needs an administrator, if another reader is under a policy. `MERGE` does not.
