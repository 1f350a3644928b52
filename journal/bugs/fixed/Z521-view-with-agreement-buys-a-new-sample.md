# Z521. A materialized view with `agreement` buys a new sample after any change
Status: fixed
Found by: an independent tester (a model), checking a record against every promise
Test: `ProxySamplesTest.aViewWhoseTextsAreUnchangedIsRefreshedWithoutACall`, `ProxySamplesTest.aViewsUntouchedRowsKeepTheirLabelsAsOthersComeAndGo`

The manual says that `CLEAR MODEL CACHE` leaves a view's answers alone, and that compacting the source or changing a joined table costs no call. A view of 12,000 rows with `agreement => 0.95` cost 3,489 calls to make. A refresh then cost 0 with no change, 1,580 after `OPTIMIZE`, 1,267 after an update of the joined table, 1,355 after `CLEAR MODEL CACHE`, 815 and 658 after one added row each, and 534 after a deleted row. Each change also altered 4 to 25 labels of untouched rows. Without `agreement`, only the added rows cost a call, one each. No text is bought twice: the calls are for rows that the proxy had labelled, so nightly refreshes end up buying what it saved.

Cause, by the finder: `ProxyStore.prefix` hashes the scan's snapshot, so any new snapshot counts as other rows. `StatementProxies.obtain` then calibrates again on `Sample.draw`, which is unseeded and so shares few rows with the last sample. The new proxy's key changes the lineage, so the refresh is in full. After `CLEAR MODEL CACHE`, the folder's name changes (`cacheGeneration`), and the proxy is learned anew.

**Fix.** A view keeps its proxy with its rows. Unchanged texts need no call, and changed ones only a test of that proxy. The guess about `CLEAR MODEL CACHE` was wrong: the collector did not know the views' generations, and deleted their proxies. A test of rows that have moved still costs calls ([Z780](Z780-moved-rows-are-drawn-again.md)). See [Preliminary steps](../../preliminary-steps.md).
