# Z4227. A repeated header whose first name is empty loads as a row
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `JoinedFilesTest.joinedCsvFilesAreReadAsOneWithTheirRows`, `JoinedFilesTest.aHeaderWhoseFirstNameIsEmptyNeedsTheOptionToo`

pandas writes `,name,city` each time that it appends. The empty field was NULL, and a line that started with NULL was never compared with the header. 0.4.0 does the same.

It is now compared like any other ([joined CSV files](../../joined-csv-files.md)), so such a file needs `repeated_header`. That is the only cost. The tests were seen to fail first.
