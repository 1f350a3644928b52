# K25. Small differences from PostgreSQL; a view `WITH NO DATA` reads as empty
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `CornersTest.aMaterializedViewThatWasNeverFilledCannotBeRead`; the fixed part: `DialectTest.cornersAgree` (values.sql)

**Fixed.** A JSON path's index may have a plus sign or a leading space, as in [Q10](Q10-six-small-differences.md). A constant fraction outside 0 to 1 fails for a group without rows too.

**Open.** A materialized view that was never filled reads as empty, where PostgreSQL gives 55000, so a failed first refresh looks like no data. The manual says that it is
empty, and a test expects that. A fix needs a nullable field in the catalog, and an error when the view is run but not when another view is defined over it. It has not been
tried. A bad fraction that is not a constant still gives NULL for a group without rows.
