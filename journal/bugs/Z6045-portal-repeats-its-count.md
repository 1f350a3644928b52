# Z6045. Two differences from PostgreSQL's protocol
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `MessageOrderTest.aFinishedPortalOfADeleteCountsNoMoreRows`, `MessageOrderTest.statementsInOneMessageMayDeclareACursor`

A finished `DELETE ... RETURNING` portal reports its count again, and `DECLARE` among several statements fails without `BEGIN`.

**Cause.** Not traced.

No fix has been tried.
