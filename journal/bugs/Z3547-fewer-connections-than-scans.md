# Z3547. A join can wait for itself if PostgreSQL has fewer connections than it has scans
Status: open
Found by: a developer (a model), fixing Z3422
Test: `PostgresCatalogTest.theSidesOfAJoinTakeTurnsAtOneConnection`

Under `CONNECTION LIMIT 2`, the snapshot has one connection, and the side that must wait can take the other. The statement fails after two minutes. Others who take the connections that [Z3422](Z3422-join-waits-for-its-own-connections.md) counted on could do the same.

No fix was built. A reader cannot hang up and go on later, since a view need not give its rows in the same order again. The rows would have to be copied first, as a job's are.
