# Z3023. A damaged workbook gives wrong numbers
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `WorkbooksTest.noFlippedBitChangesACell`

11 of 300 flipped bits changed values with no error, since the zip library does not check an entry that is read by position. Each part's CRC is now checked at its end. The styles are read to their end for that, and a sheet already was before its first row.

The test was seen to fail first. No tester had tried the fix when this was written.
