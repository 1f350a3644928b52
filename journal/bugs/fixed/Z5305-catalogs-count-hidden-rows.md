# Z5305. The catalogs give the exact size of a table that the user may not read
Status: fixed
Found by: an independent tester (a model), on the fix of [Z3562](Z3562-calls-count-hidden-rows.md)
Test: `HiddenRowsTest.onlyItsReadersSeeATablesSize`

A view's reader got its table's rows and bytes from `system.relations` and `pg_class`, and so the number of hidden rows after each commit. PostgreSQL shows such figures to everyone, but its count is an estimate, and ours is exact.

They now need `SELECT` on the table. The generated test had missed this, since it compared only what a query of the view shows.
