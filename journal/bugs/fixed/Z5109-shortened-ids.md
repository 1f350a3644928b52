# Z5109. Ids that a spreadsheet shortened are loaded
Status: fixed
Found by: an independent tester (a model), from other systems' reported faults
Test: `FileColumnsTest.aNumberThatASpreadsheetShortenedIsRefused`, `FileColumnsTest.otherExponentsAreNumbers`

Two ids of twelve digits were both saved as `3.60001E+11`. `read_csv` took that for an exact number, and `DISTINCT ON` kept one of the two tickets.

It now fails with 22003 for a field in the spreadsheets' spelling, with a capital `E` and an exponent of at least 11, whose digits do not reach the units. A column that is guessed to be text is checked too, since the ids are as lost there.
A measurement such as `6.022E+23` looks the same, and needs `lossy => true`. A small `e` counts up to `e+18`, since R, awk and pandas pass a shortened id on in that spelling. Beyond that it is no `bigint`, and passes. So floats of that size, even from our own `COPY TO`, need `lossy` too. `COPY` reads what PostgreSQL does: it refuses such a field for an integer, and takes it for a `numeric` or a float.
