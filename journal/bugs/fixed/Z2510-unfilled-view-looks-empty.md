# Z2510. Other engines read an unfilled materialized view as empty
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `EndpointsTest.theIcebergCatalogListsWhatAUserMayRead`

SQL refuses a view `WITH NO DATA`, but our Iceberg catalog served its empty table. It now leaves the view out until it is refreshed. An independent tester (a model) then failed to break it.
