# D12. A widened partitioning column gives XX000
Status: fixed
Found by: an independent tester (a model), on storage and transactions
Test: `ForeignIcebergTest.aPartitioningColumnMayBeWidenedAfterAQuery`

Parsed manifests were cached by snapshot, with partitions in the types of the first schema that read them. After `int` became `long` with no
new snapshot, a filter met the wrong class. The schema's id is now in the key.
