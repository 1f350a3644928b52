# Z3550. Harmless changes on PostgreSQL fail a REPEATABLE READ transaction
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `PostgresCatalogTest.aTransactionOutlastsOnlyChangesThatLeaveItsRowsAlone`

A regression since 0.4.0. `SnapshotCheck` took any changed row of `pg_attribute` or `pg_enum` for a new definition, so a column's grant or an unrelated enum failed the next read with 58030.

**Fix.** Only the enums of the columns count. For a changed column, it asks whether the name, type and collation are still the same. The tests were seen to fail first. No tester has tried the fix.
