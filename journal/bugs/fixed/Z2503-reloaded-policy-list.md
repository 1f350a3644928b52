# Z2503. A policy's list that is reloaded during a read hides or shows the wrong rows
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresSnapshotTest.aChangeBeforeAnyOneQueryLosesAndAddsNoRow`

A row policy's function read a table that was truncated and filled again between two parts. Later parts saw it empty, so a cursor gave 25,080 or 374,920 rows for 200,000. The exporter cannot lock tables inside functions.

A reader of a view or a policy now checks every table that it touched, and fails with 58030. See [the design](../../outside-identity.md). It names the gap that is left. An independent tester (a model) then found Z3305.
