# K25. Small differences from PostgreSQL; a view `WITH NO DATA` reads as empty
Status: fixed
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `CornersTest.aMaterializedViewThatWasNeverFilledCannotBeRead`, `MaterializedViewsTest.aViewWithNoDataIsPlannedButNotReadUntilARefreshCommits`, `CornersTest.aFractionIsCheckedForAGroupWithoutRows`, `DialectTest.cornersAgree` (values.sql)

A materialized view that was never filled read as empty, so a failed first refresh looked like no data. The test gave
`[count int8], where PostgreSQL has 55000`. The catalog now records a refresh `WITH NO DATA`, and a plan that scans such a view fails when it is
run. Checking at binding would also have refused views over it, `EXPLAIN`, schedules and `WHERE false`, which PostgreSQL allows. `ispopulated` and
`relispopulated` follow. The first version kept the unfilled views in the object that had bound the statement, and missed a `DELETE` once that was planned by another, so it now goes by the statement's privilege checks. Earlier releases recorded nothing, so their unfilled views still read as empty.
`MaterializedViewsTest.otherQueriesAreComputedAgain` expected the empty result, and now expects 55000.

A fraction outside 0 to 1 gave NULL for a group without rows. It is now checked wherever the aggregate gave NULL. A first version checked arrays
of fractions too, which PostgreSQL turned out not to do. A JSON path's index may have a plus sign or a leading space, as in [Q10](Q10-six-small-differences.md).
