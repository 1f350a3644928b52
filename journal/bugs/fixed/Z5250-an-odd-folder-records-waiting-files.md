# Z5250. One odd folder has a load record the files that should wait
Status: fixed
Found by: an independent tester (a model)
Test: `FileColumnsTest.anOddFolderDoesNotTurnTheChoiceOfFilesIntoATestOfRows`, `FileColumnsTest.aStrayFileWaitsAlsoIfEarlierRowsRepeatedTheirFolder`, `FileColumnsTest.aFilesOwnColumnDoesNotHideTheFoldersThatChoose`, `FileColumnsTest.aStrayFileWithTheFoldersColumnIsNotRecordedForBeingAlone`

The rows repeated their folder's `day`, and one folder was called `day=unknown`. A column counted as the folders' only if all of them fitted its type, so `WHERE day = '2026-01-01'` became a test of rows.
The load recorded every other day's files, and dropped their rows. That case was never released. Release 0.5.0 did lose a file outside the folders, if it was the only new one.

A column is now the folders' if any of them fits, or if it was in the table's last load. A folder that does not fit is NULL to the condition, so its files wait.
If a file's own column changes the type, so that ordinary folders no longer fit, a condition on it fails with 42804.
If only loaded files have the folder, and the new ones have the column themselves, it fails with 22P04. Letting them wait would silently stop a feed whose layout has changed.
