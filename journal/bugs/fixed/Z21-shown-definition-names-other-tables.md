# Z21. A view's or function's shown definition names other tables
Status: fixed
Found by: an independent tester (a model), on clients and catalogs
Test: `ShownDefinitionsTest`

The catalogs showed a definition as it was typed, while it ran on the names that were resolved when it was made. After a rename, under another search path, or once a
table had gained a column, saving it again with `\ev` or `\ef` silently changed what it read.

The parser now notes where a query names relations and functions, and `ShownQuery` changes those places alone. A name that would mean something else is qualified, and
keeps its old name as an alias. A table whose columns have changed in a way that the query would notice becomes a subquery with the old columns. That one form covers `*`,
`NATURAL`, alias lists and renamed columns, so no SQL printer was needed. A text that still means the same is shown as typed, with its comments.

Showing a definition now reads the metadata of its tables. A column that is written with its schema is refused when the text is saved after such a change.
The columns of a file are shown as typed. [Z115](Z115-shown-definitions-that-still-differ.md) has what a tester then found.
