# Z3120. Long names that begin alike swap their columns between loads
Status: fixed
Found by: a developer (a model), while fixing Z2200
Test: `LaterLoadsTest.longNamesThatBeginAlikeKeepTheirColumns`

Names are cut to 63 bytes, and numbered if they then clash. Each load numbered them in the order of its own files, so two questions of a survey could change places.

A feed now keeps the whole names. One of 0.4.0 learns them at its next load. The test was seen to fail first. No tester had tried the fix when this was written.
