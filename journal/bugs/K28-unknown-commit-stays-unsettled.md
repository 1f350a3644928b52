# K28. A write whose reply was lost can stay unsettled after service is back
Status: open
Found by: an independent tester (a model), in the manual's account of commits
Test: `LostCoordinatorTest.itsCommitThatIsStillOnItsWayCanNoLongerLand`, `LostCoordinatorTest.anUnknownOutcomeIsSettledByTheOthersThoughItsWriterHasLostTheStore`, `CatalogTest.aSuccessorSettlesAnUnknownOutcome`; for the open part, `CatalogTest.anUnknownOutcomeIsSettledThoughItsWriterNeverReadsAgain`

**How it showed.** The manual admits it. In the test, a commit fails with 08007 while its PUT is held, another reader finds the write absent, and the
PUT then arrives and commits it. It was not reproduced on real processes.

**Cause.** Only the writer knows of the doubt, so only its next read fills the entry's number. If it has died, the number stays free until anyone
commits.

**Fix.** A coordinator that sees another leave the cluster writes an empty entry (`LostCommits`), and one that starts commits its pin. Either takes the number that the lost write had.
Before the fix the first test timed out.

A writer that had only lost its way to the store stayed a member, so nobody settled its commit for as long as that lasted. In the test another coordinator found the write absent, and it then
landed. Before it says 08007, a coordinator now tells the others the entry's number, and each takes that number before it reads. Until the store takes that write, they cannot read either.

**What stays open.** A coordinator that dies in its commit tells nobody. Until the lost coordinator is dropped, which takes seconds, another can still answer before the write lands. Closing that would take a write for each read. It costs one entry from each coordinator at a loss.

No cheaper way was found. A reader cannot tell a log that has ended from one whose next entry is in the network, so it must either write or be told. Announcing each commit first, in the
store or to the other coordinators, would make every read that overlaps a commit wait for it or abort it, and every commit wait for a frozen coordinator.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.
