# D4. Rows that are deleted and vacuumed stay in the store
Status: fixed
Found by: two independent testers (models), on storage and on the recipes (as U5 and U6)
Test: `VacuumTest.noFileHasAValueThatWasUpdatedAndThenErased`, `DataCacheTest.vacuumErasesTheCopiesOfThatTableAlone`, `RetentionTest.manifestsForgetRemovedFilesAndKeepMarkedRows`

There were two copies. `UPDATE`, `DELETE` and `MERGE` stage their rows in a scratch table, which had a folder of its own that no `VACUUM` could name. And Iceberg keeps a removed
file's entry in the current manifest, with its least and greatest values.

Scratch files now lie in the target's folder, under its horizon. `VACUUM ... RETAIN` writes the manifests afresh if one lists a removed file, which costs reading them all.
`DataCacheTest` had once been changed from `DELETE` to `TRUNCATE`, which hid the first copy. It now has both.
