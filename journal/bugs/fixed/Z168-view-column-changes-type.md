# Z168. One new file turns a view's number column into text, so its sorts, filters and `max` are wrong
Status: fixed
Found by: an independent tester (a model), on files, backups and the operator's tools
Test: `ViewColumnsTest.aColumnKeepsItsKindOfType`, `ViewColumnsTest.aParquetColumnOfNumbersDoesNotBecomeText`

A view over `*.csv` had a `bigint` column until a new file held `07`. The column then became text without a word, and its greatest value was `5`, not 100.
The reverse happened to a column of codes. The test got no error for the first, and the greatest number for the second.

[U4](U4-view-of-a-file-mixes-columns.md)'s record had only the columns' names. It now has their types too, and the files are read as those, so a value that
does not fit fails with its line. Numbers and times may still change their precision, which is right today and alters no order.

Keeping every type would have broken the view that is made over a header before any data has come, since a column without values is text. Such a column
is not recorded, nor is Parquet's text, which also stands for a column of NULLs. An Iceberg table's types change only on purpose, and are followed as before.

It costs the view whose numbers later include a code such as `02134`: that now fails until it is made again.
