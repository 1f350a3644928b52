# Z2400, Z2409. A volatile function in FROM stores duplicate ids
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `VolatileFunctionsTest.everyWriteThatGoesThroughAgreesWithPostgres`, `VolatileFunctionsTest.aWriteOfSeveralRowsThatItWouldHaveSeenIsRefused`

`FROM orders o, generate_series(next_id(), next_id() + o.amount - 1)` stored each id three times. Only subqueries noted that they read
an outer row, so a function in `FROM` was taken to run once. Both now go through `Scope.mayCorrelate`, and the write fails with 0A000.

`RETURNING` looked only at calls that were written in it, and so missed one that it read from a `WITH` query. Each reading now notes that query's
calls. One that the write itself needs first still passes, since PostgreSQL has made it by then. Refusing all of them would have taken away a right statement.

An independent tester (a model) then tried a few statements, and found no fault.
