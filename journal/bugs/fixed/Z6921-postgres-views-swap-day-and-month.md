# Z6921. A PostgreSQL view runs with day and month swapped
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `PostgresCatalogTest.aViewReadsDatesInTheOrderThatItsServerGivesOurUser`

A database or role had `DateStyle = 'ISO, DMY'`. Its view read `03/04/2026` as 4 March, and its row policy gave rows that it hides from the catalog's user.

**Cause.** The driver sends `DateStyle=ISO` at login, which outranks those settings whole. The order was then that of the server's configuration file.

**Fix.** Each transaction looks up the strongest setting in `pg_db_role_setting`, and takes its order alone. Leaving the setting out of the login, as is done for the time zone, was not tried: the driver refuses any output style but ISO.
The test sets and resets eight styles at all four levels in a seeded order, and compares with the server's own reading. It failed first, and the tester's script passes.

**Cost.** One more query for each connection, in the round trip of its `BEGIN`. It was not timed.
