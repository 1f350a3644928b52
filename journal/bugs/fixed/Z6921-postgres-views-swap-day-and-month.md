# Z6921. A PostgreSQL view runs with day and month swapped
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `PostgresCatalogTest.aViewReadsDatesInTheOrderThatItsServerGivesOurUser`

A database or role had `DateStyle = 'ISO, DMY'`. Its view read `03/04/2026` as 4 March, and its row policy gave rows that it hides from the catalog's user.

**Cause.** The driver sends `DateStyle=ISO` at login, which outranks those settings whole. The order was then that of the server's configuration file.

**Fix.** The login leaves the date style out, as it does the time zone. The driver refuses any output style but ISO, and names the server's in its error. Only then does a second login ask for ISO with that order.
The test sets and resets eight styles at all four levels in a seeded order, and compares with the server's own reading. It failed first, and the tester's script passes.

**What failed.** The first fix looked the order up in `pg_db_role_setting`, which some servers hide ([Z6962](Z6962-catalog-needs-the-servers-settings.md)).

**Cost.** Two logins for each connection to a server whose output style is not ISO. A pooler in front of such a server must pass on the login's `options`.
