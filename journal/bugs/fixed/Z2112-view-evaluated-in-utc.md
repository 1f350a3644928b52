# Z2112. A PostgreSQL view is evaluated in UTC
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `PostgresCatalogTest.aViewIsReadInItsUsersTimeZoneOrElseInTheStatements`

A view that groups by `at::date` gave other days than on its server, since our sessions set UTC. Leaving that out would not help: the driver sends the JVM's zone at login, which also hides the zone of `postgresql.conf`.

Views and policies now run in the zone that is set for the server's user or database, or else in the statement's. An offset is sent with PostgreSQL's opposite sign. An independent tester (a model) then failed to break it.

Fixed later: [Z3194](Z3194-zone-shifts-a-row-policy.md). A session's time zone shifts a row policy of PostgreSQL.
