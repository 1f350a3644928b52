# J2. An incremental refresh keeps pieces that are no longer right

Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `MaterializedViewsTest.aRefreshAddsTheRowsWhoseJoinedCallHadFailed`, `MaterializedViewsTest.aRefreshDoesNotKeepADroppedColumnsValues`

A view joined a large table to a few model answers, one of which had failed. A later refresh got the answer and still lacked its
rows. A view over an external table kept a column's values after that was dropped and added again.

`Lineage` took a joined input to be the same if its plan and splits were, which is false once it calls a model. `StageKey` knew
columns only by name and type. Now there is no lineage if a call lies outside the writing fragment, and `ScanSource.Table` carries
its field ids into the key. The key also has the model's `pack_rows`, which is part d of C17.

The first test of this passed at b6bea6cd too. The present one has some answers stored and no call on the large table, and gets 134 rows of 200 there.

Cost: such views always refresh in full, from their stored answers.
