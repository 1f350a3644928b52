# K6. `read_iceberg` of a folder, and external tables, read another engine's failed commit
Status: fixed
Found by: an independent tester (a model), on the manual's admitted limits
Test: `ForeignIcebergTest.aFoldersFailedCommitIsNotRead`

PyIceberg wrote the metadata file of a `DELETE`, and then failed at its catalog. It still reads 3 rows, and a read of the table's folder
gives 1, since that takes the highest-numbered file.

**No reader of the folder can be right.** With PyIceberg 0.11.1 and a SQL catalog, the folder was recorded just before the catalog's `UPDATE`,
and again after it had succeeded, or failed. Both times all ten files kept their names, bytes and times, while the table had 1 row in one case
and 3 in the other. So the right answer is not a function of the folder, however long a reader waits.

**Fix.** A folder is refused with 22023 unless its files are named `v1`, `v2` and so on, where the file is the commit. `version => 'newest'` takes the risk by name. See [Iceberg folders and catalogs](../../iceberg-folders-and-catalogs.md).
