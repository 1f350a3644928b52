# B2. COPY reads its own CSV back with the wrong delimiter, once the file passes 64 kB
Status: fixed
Found by: an independent tester (a model), through real drivers
Test: `CsvShapeTest.commasPartAFileWhereverItsHeadIsCut`

Rows such as `auth0|cfcd,u0@example.com` were parted at the bar. The delimiter was the one that fitted most lines of the first 64 kB, and
the last line, which is cut off, broke the tie.

`DelimiterGuess` now looks only at whole records, after `skip`. The comma is taken if it gives them all one allowed width. Otherwise another
delimiter must fit more of the text than the comma, and at least half of the lines. Shares of the text replace counts of lines, so a quoted text
cannot outvote its own record. The guess could not simply go, since the manual promises files of semicolons with titles and footers.

Shares of the text later gave way to lines again ([Z80](Z80-comma-in-a-note-outweighs-the-table.md)).

The first version also took a delimiter that fitted half of the text, in however few lines. One long review with a semicolon then parted a
column of short ones (`CsvShapeTest.oneLongLineDoesNotChooseTheDelimiterOfAColumnOfText`).
