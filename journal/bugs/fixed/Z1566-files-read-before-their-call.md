# Z1566. Files are read before their call in common shapes of query
Status: fixed
Found by: a developer (a model), on building attachments
Test: `AttachmentsTest.aMissingFileFailsOnlyItsRowInAnyShapeOfQuery`

Behind a `UNION ALL`, in a `WITH` query that is read twice, or beside `WHERE file IS NOT NULL`, every file was read at once, and a missing one failed the statement. `DeferFileReads` now carries a file's place through all three.

**Limit.** `UNION`, `DISTINCT` and `GROUP BY` compare the bytes, so they must read them. Subscripts, `unnest`, `VALUES` and window functions still read at once too. The manual says to apply those to the paths.
