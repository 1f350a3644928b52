# Z6260. Thirty searches for many words end a worker
Status: fixed
Found by: an independent tester (a model), at the system's limits
Test: `PostingsFilesTest.searchesForManyWordsTakeTurnsWithTheirMemory`, `PostingsFilesTest.aSearchThatMustStartAgainForMemoryGivesTheSameResults`

Thirty sessions each searched an index of 16 million distinct words for any of 900. The worker of 1 GB ran out of heap, and exited.

**Cause.** A search fetched a block of the dictionary for each word and segment at once, and kept them all until the last had come. Nothing counted them. Postings and the merges of prefixes were not counted either.

**Fix.** A search takes one segment at a time, reads 32 blocks at a time, and keeps only the entries that it finds. It reserves all that it fetches from a tenth of the heap, which the node's searches share.
A step that is refused drops what it has, waits for its turn, and starts again with twice as much, so none waits while it holds any. The operators' pool was not used, since a coordinator counts words for a score outside any task.

**Cost.** A search for over 32 blocks takes more round trips to a cold store, and large searches take turns. Neither was timed by itself.
