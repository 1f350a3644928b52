# PR4. read_csv and read_json drop the columns of folders
Status: fixed
Found by: an independent tester (a model), with files that other programs write
Test: `PathColumnsTest.aFoldersNameIsTypedAsAFieldIs`, `PathColumnsTest.aFilesOwnColumnComesBeforeItsFolders`

A partitioned export keeps a column only in its paths, so a load committed NULL for it. All three readers now take their columns from `FileColumns`.
