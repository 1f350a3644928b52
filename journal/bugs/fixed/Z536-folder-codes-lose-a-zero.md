# Z536. A two-digit code in a folder's name loses its leading zero
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `ExportsTest.aCodeInAFoldersNameKeepsItsZero`, `PathColumnsTest.onlyAPartOfADateLosesItsPadding`, `PathColumnsTest.paddedNumbersRuleOutFilesAsTextAndAsNumbers`

`read_parquet` read `state=06` as the number 6, and `01` and `1` as one value. That was for the sake of `month=06`, which has the same form.

A padded value is now text, unless its column is named for a part of a date. See [the decision](../../reading-files-unchanged.md).
