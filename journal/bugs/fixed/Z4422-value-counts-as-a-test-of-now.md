# Z4422. A load that only stores `ts < now()` fails with 40001
Status: fixed
Found by: an independent tester (a model), on the fix of [Z4302](Z4302-file-is-later-than-begin.md)
Test: `LaterLoadsTest.aComparisonWithNowThatOnlyGivesAValueStopsNoLoad`

A later statement of a transaction refused a file that had come since `BEGIN`, though it rejected no row. Every comparison with `now()` in the select list counted as a test. No release had this.

One now counts there only within an aggregate, a window or a subquery's condition, or if the value also depends on the target, as in `SET v = CASE WHEN ts <= now() THEN n.v ELSE t.v END`. The test was seen to fail first.

**Cost.** `CASE WHEN ts <= now() THEN v END` stores NULL for such a file, as in 0.4.0. A condition with a margin, such as `ts < now() + interval '1 day'`, is still refused, which is part of Z4302's cost.
