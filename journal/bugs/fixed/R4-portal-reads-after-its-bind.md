# R4. A cursor of asyncpg sees what was done after it was opened
Status: fixed
Found by: an independent tester (a model), while reviewing the design
Test: `MessageOrderTest.aPortalReadsTheRowsOfItsBind`

**How it showed.** In one transaction, a cursor was opened on three rows, the rows were deleted, and the cursor gave none. PostgreSQL gives three, and
so does our `DECLARE`.

**Cause.** `EngineSession.bind` only records the statement. Its names and its snapshot are taken at the first Execute.

**Fix.** Before any other statement runs, a session opens the queries that are bound and not started, as `DECLARE` does. Opening each at its Bind would plan it without the first Execute's row limit. So a portal still sees what other sessions commit until its own session next runs anything.
