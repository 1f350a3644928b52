# K31. One side of a join is asked about though answers leave the other side empty
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `RandomCallsTest.aJoinWithAnEmptySideAsksNothingAboutTheOther`

**How it showed.** Three generated queries, of seeds 10326, 10404 and 10926, make up to 3 calls more than PostgreSQL does row by row. Commit 9cf16783
had excused them.

**Cause.** The two sides of a join run at once, so one has bought its answers by the time that the other proves empty.

**A fix would** start one side's calls only once the other has given a row. None has been tried.

**The test** holds the three seeds to the same bound as all others. `bothSidesOfAJoinAreAskedAbout` keeps them from getting worse meanwhile.

The form of [candidates first](../candidates-first.md) would ask about pairs only, but runs in one task, and so is used only under a LIMIT.
