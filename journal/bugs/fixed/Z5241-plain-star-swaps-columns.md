# Z5241. `INSERT ... SELECT *` from files swaps columns
Status: fixed
Found by: an independent reviewer (a model), on the design of later loads
Test: `FileColumnsTest.aPlainStarMayNotPutAColumnInItsNamesakesPlace`

The first object of a JSON file had no `subject`, so the columns came as `id, body, subject`, and filled a table of `id, subject, body` by position.

An INSERT, a set operation or a list of aliases now fails with 0A000 if `*` would put a file's column anywhere but in its namesake's place. Filling by name would have changed, unseen, what a statement does that has no `only_new`.
Columns with other names than the table's still go by position.
