# Z3302. Under `REPEATABLE READ`, a table whose policy prunes partitions fails at its second read
Status: fixed
Found by: an independent tester (a model), on the fixes of outside tables
Test: `PostgresCatalogTest.repeatableReadFailsOnlyOnceADefinitionHasChanged`

The fix of Z2513 took a partition that the plan had not locked for a detached one. It now looks at `pg_inherits`, as for Z3301. No tester has tried this second fix.
