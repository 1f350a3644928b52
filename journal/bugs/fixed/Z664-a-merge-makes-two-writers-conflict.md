# Z664. An automatic merge makes two writers of different files conflict
Status: fixed
Found by: an independent tester (a model), on automatic merges
Test: `AutomaticMergeTest.writersOfTwoFilesBothCommitThoughAMergeCameBetweenThem`

With `auto_optimize = 'off'` each of these commits. With a merge, the last commit failed with 40001. No row was lost.

- A transaction updates a row, the files are merged, and another statement updates a row that was in another file.
- Two transactions update rows of different files. After the merge, one at READ COMMITTED runs a `SELECT`, and the other commits first.
- A `MERGE` inserts a key, the files are merged, and another statement deletes a row whose first file could not hold that key.

A writer took a merge back, which it could not do once someone had changed the merged file. Conflicts in a merged table are now judged by the rows' identities (see [the design](../../automatic-merges.md)).
