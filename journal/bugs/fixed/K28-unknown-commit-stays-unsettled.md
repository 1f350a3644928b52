# K28. A write whose reply was lost can stay unsettled after service is back
Status: fixed
Found by: an independent tester (a model), in the manual's account of commits
Test: `LostCoordinatorTest.itsCommitThatIsStillOnItsWayCanNoLongerLand`, `LostCoordinatorTest.anUnknownOutcomeIsSettledByTheOthersThoughItsWriterHasLostTheStore`, `CatalogTest.aSuccessorSettlesAnUnknownOutcome`, `LostCoordinatorTest.itsCommitCannotLandOnceAStatementHasMissedIt`

**How it showed.** The manual admits it. In the test, a commit fails with 08007 while its PUT is held, another reader finds the write absent, and the
PUT then arrives and commits it. It was not reproduced on real processes.

**Cause.** Only the writer knows of the doubt, so only its next read fills the entry's number. If it has died, the number stays free until anyone
commits.

**Fix.** A coordinator that sees another leave the cluster writes an empty entry (`LostCommits`), and one that starts commits its pin. Either takes the number that the lost write had.
Before the fix the first test timed out.

A writer that had only lost its way to the store stayed a member, so nobody settled its commit for as long as that lasted. In the test another coordinator found the write absent, and it then
landed. Before it says 08007, a coordinator now tells the others the entry's number, and each takes that number before it reads. Until the store takes that write, they cannot read either.

**The last gap.** A coordinator that dies in its commit tells nobody, and is dropped only after seconds. Another could answer meanwhile, and the write then land. 0.4.0 gave this as a limit of the promises, which was no fix.

A reader cannot tell a log that has ended from one whose next entry is in the network. But it need not: while the writer lives, its client still waits, and the read merely overlaps the commit.
So beside each statement's read of the catalog, a coordinator asks the others whether they are alive. If one does not answer within 500 ms, it takes the log's next number before it answers.

| option | why not |
|---|---|
| A write for each read | Reads would be as slow as commits, and starve them |
| Announce each commit's number, and have a reader fill it when its wait runs out | The notice can die with its sender, unless each commit waits for every coordinator. Readers would also abort slow commits of live writers, again and again |

**Cost.** One small request to each other coordinator for each statement, beside the read. When one freezes, the first statements wait 500 ms. Until it answers or is dropped, statements write empty entries,
and [cannot read while the store answers no write](Z3640-stopped-coordinator-holds-up-reads.md). A store that clearly refuses writes, as a full one does, is read without.

A client that hangs up on a *live* coordinator after the commit point can still look before the commit ends, as in PostgreSQL. Its statement is in `system.queries` until then.

The old expected failure used two bare `Catalog` objects that know nothing of each other, which only a write for each read could satisfy. Its replacement has the same steps on two coordinators, and was seen to fail without the fix.

An independent tester (a model) tried the fix, and found the changed test sound. It asked for cases of a full store and of jobs, which were added, and of a frozen peer, which only its own script has.
