# Z4220. A byte-order mark hides the quotes of a joined file
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `JoinedFilesTest.joinedCsvFilesAreReadAsOneWithTheirRows`, `TextRangesTest.joinedFilesWhoseMarksStandBeforeQuotes`

Two exports that each start with a mark and `"name","city"`, joined by `cat`, gave the second header as a row, even under `repeated_header 'skip'`. With no header, the value after the mark kept the mark and its quotes. 0.4.0 does the same.

The parser took the field for an unquoted one. Marks are now taken out before it: [joined CSV files](../../joined-csv-files.md) has the design and its cost. The tests were seen to fail first.
