# Z1467. Many scans at once take all of a PostgreSQL server's connections
Status: open
Found by: an independent tester (a model), on 30 statements at once
Test: `PostgresCatalogTest.aStatementWaitsForAConnectionThatTheServerLacks`

`connections` limits one scan, and nothing limits their sum. Ten statements held 45 connections. Thirty held 96 of the server's 100, so that it refused logins, and 18 of them failed with 58030.

A `CONNECTION LIMIT` on the server's user protects its other clients, but our statements then fail where they should wait. Retrying is not enough, since statements that each hold a snapshot's connection
could leave none to read through. It needs a budget for each catalog, which a statement draws on before it takes its snapshot.
