# Z4442. An older job is told that a column is gone when it has another type
Status: fixed
Found by: an independent tester (a model), on the fix of Z3540
Test: `PostgresCatalogTest.anOlderCopyIsNotOrderedOnceItsColumnHasAnotherType`

A job of 0.4.0 ranked a text column of PostgreSQL, which was then altered to `varchar`. After the upgrade it failed with 55000, and said that the column was gone. Before [Z3540](Z3540-older-job-orders-an-enum-as-text.md)'s fix it had committed.

**Fix.** Only the message changed: it now names the other type too. **The refusal stays,** as a cost of Z3540's fix, since an enum that was altered to `varchar` leaves the same record and needs another order. Give the column its former type, and resume the job.
The test was not run before the change.
