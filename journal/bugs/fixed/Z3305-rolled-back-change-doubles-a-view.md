# Z3305. After a rolled-back `ALTER`, a PostgreSQL view is computed twice
Status: fixed
Found by: an independent tester (a model), on the fixes of outside tables
Test: `PostgresSnapshotTest.aChangeThatWasRolledBackCostsNoQuery`

A view took 4.1 s, not 2.1 s. The fix of Z2503 took any `xmax` in `pg_class` for a possible change, and a rollback leaves one. It now counts only transactions that the snapshot does not see as ended. No tester has tried this second fix.
