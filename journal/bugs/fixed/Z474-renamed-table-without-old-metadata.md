# Z474. A renamed Iceberg table that deletes its old metadata files is read for its successor
Status: fixed
Found by: an independent tester (a model), on the fixes of races and replays
Test: `RecreatedTableTest.aRenamedTableWithoutOldMetadataIsNotTakenForItsSuccessor`, `RecreatedTableTest.aTableIsReadAfterManyWereDroppedOrIfItDeletesItsOldMetadata`

[Z408](Z408-renamed-table-is-read-for-its-successor.md)'s fix dated a table by its oldest metadata file. With `write.metadata.delete-after-commit.enabled`, that can be later than the successor's last write, and `read_iceberg` of the folder gave the renamed table's rows.

**Fix.** Only a table's first file, which lists no earlier one, dates it. Without that file it may be older than any other table in the folder, so such a folder is refused with 22023. Of the files with the lowest number, the latest are now read, so that the right one is found after many drops.

**Rejected.** The log of snapshots reaches further back, but snapshots expire too, and a table can be renamed while it is empty.

**Cost.** A table that deletes its old metadata files, in a folder where a dropped table's files were left, must be named by its metadata file. Its folder cannot be told from the renamed table's. A folder with one table reads as before.
