# Z165. `read_csv` cuts a final semicolon, bar or tab from the texts of one column
Status: fixed
Found by: an independent tester (a model), on files, backups and the operator's tools
Test: `CsvShapeTest.theTextsOfOneColumnKeepADelimiterAtTheirEnds`

An export of one column, half of whose texts ended in `;`, was read without those signs, and a text that was only the sign was dropped. The test got
`["body", "SELECT 1", "COMMIT", "b", "hello", "c"]`.

The guess took `;` for the delimiter, since most lines then have two fields, and the reader passes over an empty extra field. A delimiter is now not guessed if
the first line lacks it, nothing follows it in any line, and commas make every record one field. A file whose header ends in it too is read as before.
