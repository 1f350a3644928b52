# Z3568. A correlated LIMIT with no equality makes every pair in some shapes
Status: open
Found by: a developer (a model), fixing K17
Test: `CornersTest.aSubqueryWithNoEqualityStopsAtAComputedCount`

[K17](K17-subquery-makes-every-pair.md)'s fix needs a constant count, right above the join with the outer values. A computed count, or a union, a model predicate or another join in between, still makes every pair.

A fix for all of these, and for [Q3](Q3-limit-misses-an-endless-recursion.md), would run the subquery for each outer row. No operator can start a part of a plan again for each row, and none was built.
