# U7. Workbook cells are misread
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `WorkbooksTest.aNumberIsWhatItsFormatShows`, `WorkbooksTest.datesMayCountFrom1904`, `WorkbooksTest.textIsUnescapedAndHasNoReadingAids`, `WorkbooksTest.optionsApplyToTheCellsAndNotToHowTheyAreCarried`

Dates of the 1904 system were four years early, ids of 16 digits were rounded, a currency's letters made an amount a time, and escapes and
reading aids stayed in texts. CSV's options were also applied to the text that carried the cells, so `decimal => ','` made 1.234 into 1234.

Several of these were in the library, which also kept the whole workbook in memory
([U1](U1-large-json-or-workbook-ends-the-coordinator.md)). The package `workbook` now reads the XML itself, with the JDK's parser. A format
with a digit's placeholder is a number's, the built-in formats are known by id, and whole numbers are exact. The sheet is still handed on as
CSV, so that titles, headers and types are judged in one place, but it is written for the reader's options. `quote` and `escape` are
refused, as they mean nothing for cells.

With `decimal => ','`, the guess of types also took `0,125` for text; it now knows the option.
