# Z3194. A session's time zone shifts a row policy of PostgreSQL
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2112
Test: `PostgresCatalogTest.aSessionsTimeZoneShowsNoRowThatAPolicyHides`, `PostgresCatalogTest.aViewIsReadInTheTimeZoneThatItsServerGivesOurUser`

A policy hid a row by `due::date`, and a reader got it by choosing New York's zone. Since [Z2112](Z2112-view-evaluated-in-utc.md), the server's session took the reader's zone unless its user or database had one.

**Fix.** The reader's zone never reaches the server, which uses its own. The driver always sends a zone at login, and no query of an ordinary user finds the one that it replaced: `RESET` and `reset_val` give the login's, and `log_timezone` can differ.
So `ZonelessLogin` takes it out of the login message, with TLS too. The tests were seen to fail first. No tester has tried the fix.
