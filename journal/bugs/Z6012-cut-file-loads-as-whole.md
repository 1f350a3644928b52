# Z6012. A text file that is cut between records loads as if whole
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `CsvShapeTest.aFileThatIsCutInItsLastFieldIsRefused`

A text file that is cut between records, or in its last unquoted field, loads as if it were whole. Compress files, so that a cut shows.

**Cause.** Such a file is well formed, and nothing declares its length or its last line break.

No fix has been tried.
