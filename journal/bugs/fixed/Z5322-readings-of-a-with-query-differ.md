# Z5322. Two readings of a `WITH` query differ if a correlated one inside it draws
Status: fixed
Found by: a developer (a model), with another seed of the generated test for Z5001
Test: `DialectTest.cornersAgree` (draws.sql), and `DialectTest.randomValuesAreDrawnAsOftenAsInPostgres` with `-Ddialect.seed=7 -Ddialect.scale=5`

A `WITH` query was joined with itself on all its columns, and lost half its rows. One column came from a subquery with a `WITH` query of its own, which used the outer row and `random()`. Two of 1,500 generated queries showed it.

**Cause.** `Sharing` took any reading of shared rows to be safe to copy. But correlated rows are shared only within one run of their subquery, and each copy of the outer query has runs of its own.

**Fix.** A relation is not copied if it gives values to shared rows that could come out differently. It is computed once and shared itself.
