# Z345. A Parquet file with columns `id` and `ID` of different types is called unreadable
Status: fixed
Found by: an independent tester (a model), on what programs write and read back
Test: `ExportsTest.namesThatDifferOnlyInCaseAreNotCalledDamage`

The manual says 42701, and the read gave XX001, which means damage. Trino's reader folds names to lower case, and fails to match the schema with itself before our check of the names is reached.
That failure now runs the check first. Checking every file first would have refused tables whose twins have one type and are not read, which works today. It costs nothing.
