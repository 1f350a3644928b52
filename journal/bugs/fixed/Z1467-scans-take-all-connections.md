# Z1467. Many scans at once take all of a PostgreSQL server's connections
Status: fixed
Found by: an independent tester (a model), on 30 statements at once
Test: `PostgresCatalogTest.aStatementWaitsForAConnectionThatTheServerLacks`, `PostgresCatalogTest.moreStatementsThanTheServerHasConnectionsAllFinish`

Thirty statements held 96 of the server's 100 connections, and 18 of them failed with 58030. Retrying is not enough, since statements that each hold a snapshot's connection could leave none to read through.

A budget of our own would need all nodes to agree, and advisory locks as permits would cap statements that fit today. So each new connection counts in `pg_stat_activity`, and hangs up to try later unless it leaves room. A snapshot's must leave half of what the server, the user and the database have for us. A reader's must leave a quarter of the server's.

Idle cursors can hold all of that, so after two minutes a connection goes on if the server lets it. A burst can still fill the server for the moment in which it counts. No tester has tried the fix.
