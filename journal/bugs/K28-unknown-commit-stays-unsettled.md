# K28. A write whose reply was lost can stay unsettled after service is back
Status: open
Found by: an independent tester (a model), in the manual's account of commits
Test: `CatalogTest.anUnknownOutcomeIsSettledThoughItsWriterNeverReadsAgain`

**How it showed.** The manual admits it. In the test, a commit fails with 08007 while its PUT is held, another reader finds the write absent, and the
PUT then arrives and commits it. It was not reproduced on real processes.

**Cause.** Only the writer knows of the doubt, so only its next read fills the entry's number. If it has died, the number stays free until anyone
commits.

**A fix would** have a coordinator that starts, or that sees another one lost, write an empty entry before it answers. None has been tried.

**The test** lets a new `Catalog` stand for the successor. A fix in the engine will need the test to move there.
