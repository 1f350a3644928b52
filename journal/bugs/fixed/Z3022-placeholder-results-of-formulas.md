# Z3022. XlsxWriter's formulas are read as 0
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `WorkbooksTest.aZeroThatStandsInForAFormulasResultIsRefused`

That library stores 0 as each formula's result, and sets `fullCalcOnLoad`. The reader took only a missing result for one that was never calculated.

Under that flag, a formula's 0 is now refused too. **Cost:** a true 0 in such a workbook looks the same, and is refused until a spreadsheet has saved the file.

The test was seen to fail first. No tester had tried the fix when this was written.
