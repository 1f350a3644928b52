# Z6942. The recipe for erasure misses uncommitted copies
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `VacuumTest.noFileOfAnInsertThatWasRolledBackHasAnErasedValue`

The recipe for erasing a customer misses the files of a rolled-back `INSERT` into another table, and the staged rows of a killed refresh. No query shows them, and they go after a day.

**Cause.** A file that was never committed is held to its table's own horizon, and `VACUUM` does not look at a refresh's staged rows.

No fix has been tried.
