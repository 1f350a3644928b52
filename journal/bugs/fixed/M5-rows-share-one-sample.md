# M5. Rows share one sample
Status: fixed
Found by: an independent tester (a model), on where model calls are placed
Test: `CallCountTest.makesTheStatedCalls` (samples.calls)

Outer rows with equal values shared one run of a correlated subquery, and so one sample, also in a function that reads a table. `DomainJoin` and `Decorrelate` asked only
about volatile functions. `DomainJoin` now runs the subquery for each row if it takes a sample, or reads a correlated WITH query that draws. `Decorrelate` no longer
makes a plain join of a subquery that computes a sample from the rows that the outer row selects.

A sample in a subquery's condition is still pulled up with the condition. It belongs to the row or pair that it tests, and this lets an `EXISTS` stop early. A sample
in a part that uses nothing of the outer row is drawn once. The cost is the calls that were promised: one for each outer row, where it was one for each distinct value.
