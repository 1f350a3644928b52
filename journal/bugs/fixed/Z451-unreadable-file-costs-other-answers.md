# Z451. One unreadable file of answers makes a job buy thousands of others again
Status: fixed
Found by: an independent tester (a model), on the fixes of stored answers
Test: `AnswerStoreTest.aFileThatCannotBeReadCostsNoOtherFilesAnswers`, `NamespaceGateTest.aLargeStatementOutwaitsAStandstillAndPaysForNoAnswerThatExists`, `NamespaceGateTest.aLargeStatementOutwaitsOnlyOneLoadThatFails`, `SegmentTest.aStoreThatGivesNoFileIsNotTakenForAnUnreadableFile`

**How it showed.** A file of 20 answers gave a read error, and the workers restarted. A job bought 2,243 of 5,000 other answers again. The first test found none of its 100 answers, and the second got a miss. The last two guard the fix's limits.

**Cause.** [Z311](Z311-returning-worker-gives-replaced-answers.md)'s fix took every hit for a miss once a load had stood still for 10 s, whatever the reason and whoever asked.

**Fix.** The loader tells when it has read all but some files, and the store still gives another. After the 10 s those count as damaged, and hits are used. If the whole store is at fault, a job or a large statement
waits with its hits until the load ends. Once a load has failed, after 4 minutes, it pays, so that a worker that is cut off from the store does not hold each batch for that long.

Using the hit after any standstill would have brought Z311 back in an outage of the store.

**Cost.** If an unreadable file holds a replacement, the answer that it replaced is used, as when the file is damaged. While the file stays unreadable, a worker that loads its shards holds look-ups for 10 s in every 4 minutes.
A large statement can wait 5 minutes for a store that is down, where it paid after 10 s.
