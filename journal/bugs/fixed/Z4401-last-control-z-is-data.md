# Z4401. A Ctrl-Z that ends a CSV file is read as data
Status: fixed
Found by: an independent tester (a model), on clients and connectors, as a lead
Test: `JoinedFilesTest.aControlZAtTheVeryEndIsNoData`

Some programs for Windows end a text file with it. It became a row in a file of one column, or part of the last value.

`FileMarks` ([joined CSV files](../../joined-csv-files.md)) now drops it if it is the very last character of a CSV file. Elsewhere, and in COPY's `text` format, it stays data.
The cost is that an unquoted last value loses a Ctrl-Z of its own if no line break follows. The test was seen to fail first.
