# Z6003. A key that is renamed to a name that the table has seen loads as NULL
Status: fixed
Found by: a reviewer (a model), from the manual's own caveat; shown by an independent tester (a model)
Test: `FileColumnsTest.aRenameToANameThatTheTableKnowsFails`, `FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails`

A producer sent `body` and `text` for one night, and then only `text`. The manual's `MERGE` overwrote good bodies with NULL, with no error.

A load refused a missing column only beside a name that was new to the table. Such a rename has the same bytes as an object that omits a key, so no guess can tell them apart.

Under `only_new`, each header, schema and object must now have every column that the statement reads, unless `optional_columns` names it. That also replaced the rule for columns that only earlier releases had seen, and the one for repeated CSV names.
Checking whole JSON files instead of objects was rejected, since a producer can change in the middle of a file.

The cost is that a sparse feed, which leaves out keys that have no value, fails until its statement declares them. The error gives the option to paste.
