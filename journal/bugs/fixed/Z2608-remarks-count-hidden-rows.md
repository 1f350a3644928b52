# Z2608. The remarks of estimates and proxies count hidden rows
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `ReaderSettingsTest.noRemarkCountsHiddenRows`

An estimate in a view's select list stood above the view's barrier, and so said how many rows it sampled from. `SecretViews` now gives such a list a barrier of its own.
Proxies made no test at all. Where a plan shows no row counts, their remarks are now one sentence without figures.

No tester has tried to break the fix yet.
