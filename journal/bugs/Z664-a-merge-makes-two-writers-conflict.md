# Z664. An automatic merge makes two writers of different files conflict
Status: open
Found by: an independent tester (a model), on automatic merges
Test: `AutomaticMergeTest.writersOfTwoFilesBothCommitThoughAMergeCameBetweenThem`

With `auto_optimize = 'off'` each of these commits. With a merge, the last commit fails with 40001. No row is lost.

- A transaction updates a row, the files are merged, and another statement updates a row that was in another file.
- Two transactions update rows of different files. After the merge, one at READ COMMITTED runs a `SELECT`, and the other commits first.
- A `MERGE` inserts a key, the files are merged, and another statement deletes a row whose first file could not hold that key.

A merged file that someone has changed is not taken back (see [the design](../automatic-merges.md)). A fix has to judge such conflicts by the rows' identities, or leave out of a merge the files that open transactions have changed.
