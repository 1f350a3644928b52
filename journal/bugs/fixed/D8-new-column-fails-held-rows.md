# D8. A harmless new column fails an open `INSERT ... VALUES`
Status: fixed
Found by: an independent tester (a model), on storage and transactions
Test: `SavepointsTest.heldRowsOutliveAHarmlessNewColumn`

`BEGIN; INSERT ... VALUES`, and then another session's `ADD COLUMN`, gave 40001, though the manual calls such a column harmless. The rows of `INSERT ... VALUES` wait in
`HeldRows`, which demanded equal columns when it wrote them. It now accepts new columns that are nullable and have no default, and fills them with NULL. It costs nothing.
Writing the rows before each new snapshot would have made a file for each row of a batch.
