# Z521. A materialized view with `agreement` buys a new sample after any change
Status: open
Found by: an independent tester (a model), checking a record against every promise
Test: `ProxySamplesTest.aViewWhoseTextsAreUnchangedIsRefreshedWithoutACall`

The manual says that `CLEAR MODEL CACHE` leaves a view's answers alone, and that compacting the source or changing a joined table costs no call. A view of 12,000 rows with `agreement => 0.95` cost 3,489 calls to make. A refresh then cost 0 with no change, 1,580 after `OPTIMIZE`, 1,267 after an update of the joined table, 1,355 after `CLEAR MODEL CACHE`, 815 and 658 after one added row each, and 534 after a deleted row. Each change also altered 4 to 25 labels of untouched rows. Without `agreement`, only the added rows cost a call, one each. No text is bought twice: the calls are for rows that the proxy had labelled, so nightly refreshes end up buying what it saved.

Cause, by the finder: `ProxyStore.prefix` hashes the scan's snapshot, so any new snapshot counts as other rows. `StatementProxies.obtain` then calibrates again on `Sample.draw`, which is unseeded and so shares few rows with the last sample. The new proxy's key changes the lineage, so the refresh is in full. After `CLEAR MODEL CACHE`, the folder's name changes (`cacheGeneration`), and the proxy is learned anew.

It was found too late, and no fix was tried. The finder suggests ranking the draw by a hash of the text, so that it finds its stored answers, or else naming the case in the manual's table of exceptions. Z522 comes from the same unseeded draw.
