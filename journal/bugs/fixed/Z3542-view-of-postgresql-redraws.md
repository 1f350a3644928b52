# Z3542. A view of PostgreSQL buys all its random answers again at each refresh
Status: fixed
Found by: an independent tester (a model), on restored jobs, as a lead
Test: `PostgresCatalogTest.aViewKeepsTheRandomAnswersOfUnchangedRows`

A view finds a random answer by its row's file and position, and PostgreSQL's rows have neither.

**Fix.** Such a row is known by the values that are read, and a number among its equals. A `ctid` would not outlast `VACUUM FULL`, and views have none. **Cost:** the rows are sorted before the first call. The tests were seen to fail first. No tester has tried the fix.

The same lead had a restored job buy its random answers over PostgreSQL again. A job stages those rows, so that is [Z328](Z328-restore-buys-samples-again.md).
