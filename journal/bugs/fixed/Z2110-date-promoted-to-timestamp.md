# Z2110. After an Iceberg date becomes a timestamp, a filter skips the older files
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `IcebergCatalogTest.aFilterSkipsNoFileOfDatesThatHaveBecomeTimestamps`

The older files' bounds count days, and were taken for microseconds. No file is now pruned by a timestamp that was a date in an earlier schema. Reading that column of such a file fails with 42804, as it did without a filter. No tester has tried the fix.
