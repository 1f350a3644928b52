# Z3804. Under a LIMIT, groups with rare matches make one call at a time
Status: open
Found by: an independent tester (a model), on LIMIT
Test: `RareMatchesTest.groupsInWhichNoRowPassesAreTriedSeveralRowsAtATime`

A regression from [candidates first](../candidates-first.md). A `DISTINCT ON` with `LIMIT 10` took 106 s, against 22 s in 0.4.0 and 16 s with no LIMIT. The rows are right.

By reading: the first rows of guessed groups hold all the slack, so the group that is needed goes on alone. Each search also guesses only from its own rejections, and slack that is spent in vain never returns.

**What failed.** The slack went to the nearest groups first, each reserving what the pass rate of all foretold, and a needed group could guess beside them. That passed the test, but helped only one query of seven, so it was left out.
With calls of 50 ms on a busy machine, one run each:

| Query under a LIMIT | As it is | Nearest first |
|---|---|---|
| 500 groups of 3 rows, none passes | 66 s | 25 s |
| 500 groups of 1 or 2 rows, none passes | 16 s | 16 s |
| 5 groups of 300 rows, none passes | 21 s | 23 s |
| Groups of 20 rows, 1% pass | 16 s | 20 s |
| Groups of 20 rows with `HAVING`, half pass | 11 s | 12 s |
| `EXCEPT` | 14 s | 17 s |
| `DISTINCT ON`, 1% pass | 37 s | 36 s |

Under `DISTINCT ON`, each row first looks up the rows before it. Those lookups made 3,435 trials for 416 calls, and each trial borrows slack. A fix must count a shared trial once.
