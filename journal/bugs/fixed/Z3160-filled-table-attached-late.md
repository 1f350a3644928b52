# Z3160. Rows of a filled table that is attached during a read are counted twice
Status: fixed
Found by: a developer (a model), with a generated test
Test: `PostgresSnapshotTest.aChangeBeforeAnyOneQueryLosesAndAddsNoRow`

A scan of one part, or of a table without children, had no list of members. A table that was attached or made to inherit after the snapshot added its rows. Every read is now held to the snapshot's members. See [the design](../../outside-identity.md). No tester has tried the fix.
