# R4. A cursor of asyncpg sees what was done after it was opened
Status: open
Found by: an independent tester (a model), while reviewing the design
Test: `MessageOrderTest.aPortalReadsTheRowsOfItsBind`

**How it showed.** In one transaction, a cursor was opened on three rows, the rows were deleted, and the cursor gave none. PostgreSQL gives three, and
so does our `DECLARE`.

**Cause.** `EngineSession.bind` only records the statement. Its names and its snapshot are taken at the first Execute.

**A fix would** open a session's bound queries before the session runs anything else. None has been tried.
