# Z536. A two-digit code in a folder's name loses its leading zero
Status: open
Found by: an independent tester (a model), on model functions and clients
Test: `ExportsTest.aCodeInAFoldersNameKeepsItsZero`

`read_parquet` reads `state=06` as the number 6, and `01` and `1` as one value. Longer numbers with a leading zero stay text.

`FolderColumns` does this for `month=06`, which has the same form. Making both text would break `WHERE month = 6`, which is right today, and going by the column's name would fail in another language. No fix was tried.
