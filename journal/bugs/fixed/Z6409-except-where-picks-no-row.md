# Z6409. After REFRESH ... WITH NO DATA, EXCEPT WHERE silently picks no row
Status: fixed
Found by: an independent tester (a model), on replaced views and kept answers
Test: `ReplacedViewsTest.exceptWhereNeedsTheLastRows`

The view's rows were gone, so every text kept its old answer.

**Fix.** It fails with 55000, and names the way on: `KEEP ANSWERS` alone brings the rows back with no call, and a second refresh can pick among them.
