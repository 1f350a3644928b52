# M13. A call turns a hash join into a try of every pair
Status: open
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.anInWithACallUnderAnOrIsStillHashed`

**How it showed.** `id = 1 OR k IN (SELECT ... WHERE ai_filter(...))` took 20 s for 60,000 rows a side, with all answers stored. With a plain
predicate it took 0.1 s.

**Cause.** The guard that spares the subquery's calls is put into the mark join's condition, which makes it a nested loop. `HashMoreJoins` also gives
up at any call.

**A fix would** apply the guard outside the join, and hash the cheap conjuncts with the calls above them. None has been tried.
