# Q5. A function in quotes keeps the day on which it was made
Status: fixed
Found by: an independent tester (a model), comparing SQL with PostgreSQL
Test: `DialectTest.timesInAQuotedFunctionAreReadWhenItIsCalled`

`CREATE FUNCTION` wrote the values of `'today'`, `'now'` and local times into every body. PostgreSQL does that only for `RETURN` and `BEGIN ATOMIC`.
A quoted body is now stored as written, and `pg_get_functiondef` shows every body in quotes, so that saving it again fixes no time.
A function that was made before has lost its text, and must be made again.
