# K6. `read_iceberg` of a folder, and external tables, read another engine's failed commit
Status: open
Found by: an independent tester (a model), on the manual's admitted limits
Test: `ForeignIcebergTest.aFoldersFailedCommitIsNotRead`

PyIceberg wrote the metadata file of a `DELETE`, and then failed at its catalog. It still reads 3 rows, and a read of the table's folder
gives 1, since that takes the highest-numbered file.

The folder cannot tell. The test makes the case by committing and then pointing the catalog back, so a failed commit and one that succeeded
leave the very same files. Only the other engine's catalog knows. Refusing every such folder would take away the ordinary external table,
which is right whenever the last commit succeeded. The fix is to read that catalog, which is a new feature. Naming the metadata file avoids
the bug.
