# K16. `read_csv` silently drops rows that `COPY TO` wrote
Status: fixed
Found by: an independent tester (a model), on the manual's admitted limits
Test: `CsvShapeTest.rowsOfNullsAreNotDroppedWithoutAWord`, `CsvShapeTest.aSpreadsheetsEmptyRowsAreSkipped`

COPY writes a row of NULLs as delimiters alone, or as a blank line if there is one column. `read_csv` took both for a spreadsheet's layout.

It now does as COPY FROM does: a blank line in a file of one column is NULL, and a row of delimiters needs the option `empty_rows`. Asking
for every file would have refused the ordinary spreadsheet, so empty rows are still skipped in a workbook, and in a file that COPY cannot
have written: one whose lines end in a carriage return, or that has a title. An export whose line ends were since converted therefore needs
`empty_rows => 'keep'`.

That refused some sheets that b6bea6cd read rightly: those saved with bare line feeds and empty rows at the end. Empty cells at the end
of the header now also mark a spreadsheet's file. A byte-order mark was tried as well, and caused [Z263](Z263-marked-file-loses-null-rows.md). A sheet with none of these marks is still refused, with the option's name. It has the very bytes of an export
whose last row is all NULL, which `ORDER BY` makes likely, so skipping rows at the end would bring this bug back.
