# Z5390. A commit in doubt can show after a read has found it absent
Status: fixed
Found by: the simulation of commits, at seed 35
Test: `UndecidedTest.aCommitInDoubtIsInTheNextReadThoughTheStoreDeniesItsEntry`

After 08007, a client's next read lacked its commit, and a later one had it. It takes a store that denies an entry which it has, as a distributed MinIO can, before any head names that entry.

**Cause.** There were two gaps, and both were closed at once. An entry that had won, but whose heads could not be raised, was not marked as in doubt, so the next read did not settle its number.
And a read that had settled a number read the log again, and believed it if the store then denied that entry. The code of 0.5.0 has both, but was not run.

**Fix.** Every unknown outcome marks its number, and a read that settles goes on until it has reached that number.
