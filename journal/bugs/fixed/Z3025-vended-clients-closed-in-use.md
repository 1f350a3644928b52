# Z3025. After 256 tables with vended keys, reads fail with XX001
Status: fixed
Found by: an independent tester (a model), on connectors and files
Test: `ManyBucketsTest.aTablesClientOutlastsItsPlaceInTheCache`

85 of 700 statements failed, since a client that left the cache was closed while scans used it. The clients of all outside buckets now share one pool of connections and one timer, so none needs closing. No tester has tried the fix.
