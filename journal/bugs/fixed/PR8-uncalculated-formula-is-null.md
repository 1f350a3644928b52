# PR8. A formula with no stored result is NULL
Status: fixed
Found by: an independent tester (a model), with files that other programs write
Test: `WorkbooksTest.aFormulaThatWasNeverCalculatedIsRefused`

Libraries that write workbooks do not calculate formulas, and such a cell looked empty. It now fails by name. A formula whose stored result is the empty text is still empty.
