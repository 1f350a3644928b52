# Z2500. Rows vanish if PostgreSQL's schemas are swapped during a read
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresSnapshotTest.aChangeBeforeAnyOneQueryLosesAndAddsNoRow`

A cursor gave 50,160 of 400,000 rows, and the manual's `DELETE` emptied a copy. Renaming a schema locks no table, so a later part found the new table by name, and that is empty at the old snapshot.

Each query now fails with 55000 unless the name still means the OID that was bound. See [the design](../../outside-identity.md). An independent tester (a model) found no regression, but did not try the first trigger.
