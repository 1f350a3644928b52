# Z1354. EXPLAIN prices an incremental refresh as a full one
Status: fixed
Found by: a developer (a model)
Test: `PricesTest.anIncrementalRefreshIsPricedForWhatHasChanged`

It said "incremental", and then estimated the whole query. See [the journal](../../explain-sets-and-refreshes.md).
