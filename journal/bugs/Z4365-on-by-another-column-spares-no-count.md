# Z4365. A negative count fails for a row that the ON leaves out by another column
Status: open
Found by: an independent tester (a model), among the variants of Z4441
Test: `NegativeCountsTest.norIfItsOnLeavesTheRowOutByAnotherColumn`

`a JOIN LATERAL (SELECT id FROM b ORDER BY id LIMIT a.n) s ON a.id <> 2 WHERE s.id > a.id` fails with 2201W if row 2 has a negative `n`. PostgreSQL gives rows. 0.4.0 fails too.

**Likely cause,** not confirmed. The subquery runs for the distinct values of `n`, and the ON goes down only after decorrelation ([Z4441](fixed/Z4441-lateral-on-does-not-spare-a-count.md)). A condition on a column that the subquery does not use then cannot reach those values. The same query gives its rows if the subquery also uses `a.id`.

No fix was tried.
