# Z2652, Z2653. An index gives false rows under HAVING, NOT IN and EXCEPT
Status: fixed
Found by: an independent tester (a model), on estimates and indexes
Test: `VectorIndexTest.noSearchOrJoinUsesTheIndexWhereItsAbsenceIsTested`

`HAVING count(*) = 1` over near pairs listed 29 rows that had a duplicate, and `DELETE ... NOT IN` the nearest 200 deleted some of those.
Joins with `recall`, indexed joins and indexed searches each had their own idea of where a miss is harmless. The second knew no aggregates, and the third looked at nothing.

`MissedRows` now says for each kind of node whether fewer rows below make a false row, and all three use it. An index differs in one way: the next best
row replaces a missed one. So `IndexPlacement` also refuses a test that such a row is far off, and lets each row look up its own best partners.

The cost is time: those statements now run exactly. So does `(SELECT min(distance)) < x`, though a miss there would only drop rows.

An independent tester (a model) then found no fault, judging by notices alone, since its index missed nothing.
