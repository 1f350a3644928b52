# Z263. `read_csv` drops the NULL rows of a one-column file that has a byte-order mark
Status: fixed
Found by: an independent tester (a model), on the fixes of the planner, views and files
Test: `CsvShapeTest.missingValuesThatPythonWroteAreNotDropped`

A mend of [K16](K16-read-csv-drops-rows-of-nulls.md)'s refusal took a byte-order mark for the sign of a spreadsheet, whose empty rows are layout. Python's
`utf-8-sig` writes one too, so its rows of missing values were dropped: the test got `["n", "1", "3"]`.

That sign is given up. And a lone `""`, which Python writes so that the row is no blank line, is now a row whatever the line ends are.
