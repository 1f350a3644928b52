# Z2655, Z2656. A join with recall loses rows if a side picks among ties
Status: fixed
Found by: an independent tester (a model), on estimates and indexes
Test: `RecallJoinTest.aSideThatPicksAmongTiesIsReadAlikeEachTime`

Over `DISTINCT ON` with ties, an exact `EXISTS` gave 0 to 77 of 149 rows in 21 of 50 runs, and a join failed with XX000.
Such a join reads each side several times, and each reading picked other rows. `ModelJoin` had its own short list of what may differ.

`SettleTies` now adds the rows' origin, or a digest of their values, to each window, sorted `LIMIT` and aggregate whose result depends on order.
`ModelJoin` asks it, and so `Sharing.isDetermined`, what is left that may differ. That costs those nodes more sort keys, in statements with `recall` only.

Declaring such sides unrepeatable would have asked about all pairs, even where there is no tie. Storing a side once would give another pick, and so other calls, in each run of the statement.

An independent tester (a model) then failed to break the fix.
