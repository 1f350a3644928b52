# Z340. A nearest-vector LEFT JOIN loses the default of `coalesce(v, ...)`
Status: fixed
Found by: an independent tester (a model), on what programs write and read back
Test: `NearestTest.aRowWithoutAPartnerIsMeasuredAgainstTheDefault`

**How it showed.** `min(q.v <-> coalesce(a.v, '{0,0}'))` over `q LEFT JOIN a` gave NULL for a row without a partner, and a ranking by it picked another row.

**Cause.** `MatchNearest` computes each side's vectors below the join, and made the ranking above it read those. The join pads them with NULL, which is right only if the expression is NULL on NULL.

**Fix.** Unless that is known, the join still picks the nearest pairs, and the ranking keeps its own expression. Three of the test's four cases failed before.

**It costs** computing such a vector again for the pairs that are kept.
