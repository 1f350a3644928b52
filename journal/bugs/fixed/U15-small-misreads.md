# U15. Small misreads: an all-NULL column widens a type, a false tar archive, a folder marker
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `FilePathsTest.aColumnOfNullsDoesNotWidenAnotherFilesType`, `FilePathsTest.aMapWithoutValuesLeavesTheFileReadable`, `CsvShapeTest.aWordIsNotTakenForTheMarkOfATarArchive`, `FilePathsTest.aFoldersMarkerIsNotTakenForTheFolder`

A Parquet column of NULLs, typed as a float, made other files' integers floats, because types were widened before it was set aside. That
order is now reversed.

A map with keys alone gave XX000 for the whole file, from a cast in the library's helper. Now only that column is unreadable.

A text with "ustar " at byte 257 was taken for a tar archive. The mark now includes tar's zero byte, which no text has.

On S3, `set/` was taken for the empty object that marks the folder. A path that ends in a slash is now always a folder.
