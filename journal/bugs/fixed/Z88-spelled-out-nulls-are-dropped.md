# Z88. A row of `NULL,NULL` is dropped from a file with CRLF
Status: fixed
Found by: an independent tester (a model), on the fixes for files and backups
Test: `CsvShapeTest.aRowOfNullsThatIsSpelledOutIsData`

With `null => 'NULL'`, the row's fields became NULLs before it was judged, so it looked like a spreadsheet's empty row, which
[K16](K16-read-csv-drops-rows-of-nulls.md) still skips. `read_csv` now always keeps a row in which a NULL is spelled out.
