# Z2713. `failed_rows` is 5 for 10 NULLs
Status: fixed
Found by: an independent tester (a model), on the manual's caveats
Test: `MovedCallsTest.failedRowsThatTwoReadersDivideAllCount`

[K22](K22-failed-rows-counted-twice.md) took all readers of one call for copies of the same rows. The branches of a `UNION ALL` that makes the result are now counted apart. A union with a join is not, since the planner makes such unions itself, and reads a row in both branches.

A failed row that two branches both return now counts twice, as it gives two NULLs.
