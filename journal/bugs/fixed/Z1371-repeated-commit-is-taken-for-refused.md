# Z1371. A commit that was sent twice is taken for refused
Status: fixed
Found by: the simulation of the commit
Test: `OutsideCommitSimulationTest.aCommitLandsAtMostOnceAndOnly08007LeavesItsOutcomeOpen`

A table's creation landed, the HTTP client repeated it and got 409, and another engine expired the snapshot at once. The job failed with 42P07, though its rows were there. No release had this.

**Fix.** A refusal counts only if the table bears it out. A new table is also recognised by its UUID.
