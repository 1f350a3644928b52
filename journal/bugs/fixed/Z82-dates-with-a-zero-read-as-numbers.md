# Z82. A workbook's dates are numbers if their format has a zero or a second section
Status: fixed
Found by: an independent tester (a model), on the fixes for files and backups
Test: `WorkbooksTest.aNumberIsWhatItsFormatShows`

The fix of [U7](U7-workbook-cells-misread.md) took any format with a digit's placeholder for a number's, so that `0.00 USD` would not be a time.
That also caught `hh:mm:00`, `ss,000` and `dd/mm/yyyy;General`, whose cells came out as serial numbers.

Only the first section now decides, and a zero that follows parts of a date or time is no placeholder. The tests' workbooks are written by
hand, and none was tried from Excel itself.
