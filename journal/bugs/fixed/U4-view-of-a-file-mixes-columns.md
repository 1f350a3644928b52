# U4. A refresh puts a file's columns into the wrong ones
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `ViewColumnsTest`

A materialized view of `SELECT * FROM read_csv(...)` was refreshed after the file's two columns had changed places, and first names became last names.
The `*` was expanded anew at each use, and only types were compared.

A view now records the columns of each `read_` call as a dependency, as it does a table's, and sees the files through those names (`ViewColumns`).
Holding the source and not the view's result also covers unions, `DISTINCT *` and `ORDER BY 1`. A new column is ignored, and a missing one gives 42703
if the view uses it. For types, see [Z168](Z168-view-column-changes-type.md).

Views made by earlier releases have no such record, and at first still went by position. A coordinator now binds each when it starts, and records the
files' columns as they then are (`OldDefinitions`). It tries again every half hour for files that it cannot read. Columns that moved before the upgrade cannot
be known, except that a refresh compares the names that its view did not replace, and refuses if they moved.
