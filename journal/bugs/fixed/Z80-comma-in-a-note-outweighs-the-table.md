# Z80. A comma in a long title or note makes a small file of semicolons no rows
Status: fixed
Found by: an independent tester (a model), on the fixes for files and backups
Test: `CsvShapeTest.aCommaInALongTitleOrNoteDoesNotOutweighASmallTable`, `CsvShapeTest.ofTwoDelimitersThatPartAsManyLinesTheOneWhoseLinesAdjoinIsTaken`

The fix of [B2](B2-copy-reads-its-csv-with-another-delimiter.md) weighed delimiters by characters, so one sentence with a comma outweighed a
short table. The table's lines were then passed over as titles, and the sentence became the header.

Delimiters are weighed by lines again, but a record counts for every line that it takes up. So a quoted text still cannot outvote its own
record, which was the reason for counting characters. In a tie, the delimiter whose records adjoin wins, and then the comma.
