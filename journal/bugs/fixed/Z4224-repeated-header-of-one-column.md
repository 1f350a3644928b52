# Z4224. `repeated_header 'skip'` is ignored in a file of one column
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `JoinedFilesTest.joinedCsvFilesAreReadAsOneWithTheirRows`, `JoinedFilesTest.aValueMayBeTheNameOfTheOnlyColumn`

The header loaded as a row, in `read_csv` and COPY, because the number of columns was tested before the option. 0.4.0 does the same.

The option, or a byte-order mark, now decides there too. With neither, the line stays a value: [joined CSV files](../../joined-csv-files.md) says why. It cost nothing.
