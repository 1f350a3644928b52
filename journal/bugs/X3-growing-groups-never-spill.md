# X3. A GROUP BY whose groups grow after they are made never spills, and ends workers
Status: open
Found by: an independent tester (a model), on query execution under stress
Test: `OperatorMemoryTest.groupsThatGrowAfterTheyWereMade`

**How it showed.** A pivot with `max(CASE ...)` read 300,000 short rows and then as many of 4 kB. It filled the heap in 8 of 10 tries, and sometimes
ended the workers.

**Cause.** Once memory is refused, `Aggregation.add` spills only the rows of new groups. Those that it holds go on growing, and their size is merely
recorded.

**A fix would** spill the held groups' partial states when they pass the reservation, and merge them later. None has been tried.
