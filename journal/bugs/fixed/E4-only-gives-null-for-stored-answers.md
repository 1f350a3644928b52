# E4. model_cache = 'only' gives NULL for stored answers while the store is slow
Status: fixed
Found by: two independent testers (models), on links and scratch files and on the promises (as N1)
Test: `OutcomesTest.aStatementThatBuysNothingWaitsForTheStoreAndThenFails`

An owner that had not loaded a shard's index in time let its look-ups through, on the view that a false miss only costs a call. Under `'only'` it was the result, and
a job committed a table of NULLs. A load that was given up also marked its shards as loaded, for every later statement.

A look-up now has a third outcome, `unknown`. One that needs certainty waits for as long as the load makes progress, and the statement fails with 58030 after 10 s without any.
A job treats that as a setback. Other statements buy the answer, as before. A load that is given up goes on in the background, and marks nothing until it ends.
The same holds for an answer that only the store has, and while the local index has failed.
