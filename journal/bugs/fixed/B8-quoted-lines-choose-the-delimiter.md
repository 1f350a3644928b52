# B8. A valid CSV of tickets is refused or misread when the texts have several lines with tabs or bars
Status: fixed
Found by: an independent tester (a model), through real drivers
Test: `CsvShapeTest.theLinesOfAQuotedTextDoNotChooseTheDelimiter`

Under a wrong delimiter a quote no longer starts a field, so a stack trace fell into many lines, and they outvoted the comma's one. The fix
is that of [B2](B2-copy-reads-its-csv-with-another-delimiter.md).
