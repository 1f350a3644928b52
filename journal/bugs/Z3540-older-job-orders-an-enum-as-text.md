# Z3540. A job that 0.4.0 accepted orders an enum as text
Status: open
Found by: a developer (a model), reviewing the fix of Z2512
Test: `PostgresCatalogTest.aJobThatKnowsNoLabelsDoesNotOrderThemAsText`

This was part of [Z3189](Z3189-enum-in-an-array.md). Such a job's record of its table does not say which columns are enums. The test gets that record from an enum that has no labels yet.

No fix was built. Adding the labels to the record would give the job another snapshot, since its copy is found by the record's hash. Refusing it would stop jobs that never order the column.
