# Z3804. Under a LIMIT, groups with rare matches make one call at a time
Status: open
Found by: an independent tester (a model), on LIMIT
Test: `RareMatchesTest.groupsInWhichNoRowPassesAreTriedSeveralRowsAtATime`

A regression from [candidates first](../candidates-first.md). A `DISTINCT ON` with `LIMIT 10` took 106 s, against 22 s in 0.4.0 and 16 s with no LIMIT. The rows are right.

By reading: the first rows of guessed groups hold all the slack, so the group that is needed goes on alone. Each search also guesses only from its own rejections, and slack that is spent in vain never returns.
A fix would give the slack to the nearest groups, by the pass rate of all. None was tried.
