# Z6962. A PostgreSQL catalog reads nothing if its server hides its settings
Status: fixed
Found by: an independent tester (a model), on the first fix of Z6921, which caused it
Test: `PostgresCatalogTest.aUserNeedsNoRightToTheServersSettings`

After `REVOKE SELECT ON pg_db_role_setting FROM PUBLIC`, every read failed with 42501, since each transaction looked up the date order there.

[Z6921](Z6921-postgres-views-swap-day-and-month.md) is now fixed with no query. The test failed first. No tester has tried the mend.
