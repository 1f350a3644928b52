# Z1447. `EXPLAIN ANALYZE` leaves out the calls of samples

Status: fixed
Found by: a developer (a model), on estimates
Test: `EstimatesTest.explainAnalyzeCountsTheCallsOfAGrowingSample`

An estimate that paid for 611 calls showed a total of 0. What any plan's samples pay now has a line, and counts in the total.
