# U10. A guessed delimiter hides a mismatch
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `CsvShapeTest.commasThatPartEveryLineAlikeAreNotTakenForText`, `CsvShapeTest.twoDelimitersThatFitTheHeaderAndEveryRowNeedTheOption`, `CsvShapeTest.skippedLinesDoNotChooseTheDelimiter`, `CsvShapeTest.aColumnsNameAboveANullIsNotTakenForATitle`, `CsvShapeTest.aStrayLineBreakDoesNotPartARowOfTheTextFormat`

COPY loaded `1,hello` whole into one column, since a delimiter that never occurs "fitted". Ties went to the comma, so `Ana;12,50` was parted
at it.

The guess of [B2](B2-copy-reads-its-csv-with-another-delimiter.md) now fails, and names the option, if commas part every record into one
wrong width, or if two delimiters fit the header and all rows. Without a header, decimal commas and commas before a space are no evidence,
so `1,5;2,5` still loads. A lone lower-case word above a blank line is no longer taken for a title unless commas part the file, since COPY
writes that for a column whose first value is NULL. In the text format, a line break unlike the first line's fails, as in PostgreSQL.

The cost: those few files, which can be read in two ways, need `delimiter` or `skip`.
