# Z329. A restored store holds answers that nothing ever erases

Status: fixed
Found by: an independent tester (a model), on backups and erasure
Test: `RestoredStoreTest.itHasTheAnswersOfItsModelsAndViewsAndNoOthers`

A backup lists `answers/` after it has read the catalog, so it also gets the shelf of a view or a model that was made meanwhile. Erasure goes by what the catalog names, so in a restored store that
shelf outlasted `CLEAR MODEL CACHE` and `DROP MODEL`. The test found such a folder restored.

A restore now copies only the shelves of its catalog's models and views. No statement could read any other. This is done at the restore, so it serves older backups too.
