# Z3566. A join with recall asks about every pair beside some frames
Status: fixed
Found by: a developer (a model), fixing Z3565
Test: `RecallSiteTest.soItMayIfItsRangeHasAnOffset`, `RecallJoinTest.aSideMayHaveAnyFrame`

**How it showed.** With a side that has `last_value` over `RANGE 1 PRECEDING`, the join asked about every pair, and said so.

**Cause.** Such a join must read the same rows each time, so tied rows need a fixed order. [Z3565](Z3565-window-spoils-a-recall-join.md) adds sort keys, but those would change most `RANGE` and `GROUPS` frames, and `EXCLUDE`.

**Fix.** A window can now sort its tied rows by further keys, and still treat them as peers. So `SettleTies` can settle any frame. The stored form of other plans is unchanged.

**Cost.** Such a window sorts all its rows first, so a LIMIT does not pace it. Jobs with a deadline settle their ties in the same way.
