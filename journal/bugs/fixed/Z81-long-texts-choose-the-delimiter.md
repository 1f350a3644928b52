# Z81. A column of text is refused, or read as no rows, if its long texts have a semicolon
Status: fixed
Found by: an independent tester (a model), on the fixes for files and backups
Test: `CsvShapeTest.aColumnOfTextIsReadWholeIfOnlyItsLongTextsHaveADelimiter`

The first fix of [B2](B2-copy-reads-its-csv-with-another-delimiter.md) took a delimiter that parted half of the characters, and long texts
are both most of the characters and the likeliest to have a semicolon.

Commit da5e1569 had already gone back to half of the lines when the report came. The new test fails with the guess as it was before that
commit. Since [Z80](Z80-comma-in-a-note-outweighs-the-table.md), the length of a line counts for nothing.
