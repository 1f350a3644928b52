# Z3194. A session's time zone shifts a row policy of PostgreSQL
Status: open
Found by: a developer (a model), reviewing the fix of Z2112
Test: `PostgresCatalogTest.aSessionsTimeZoneShowsNoRowThatAPolicyHides`

A policy hid a row by `due::date`, and a reader got it by choosing New York's zone. Since [Z2112](Z2112-view-evaluated-in-utc.md), the server's session takes the reader's zone unless its user or database has one. Before, it was always UTC.

No fix was tried. It needs the server's own default, which the driver hides.
