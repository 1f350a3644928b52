# Z4225. A Hudi partition with a plain name is not refused
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `FilePathsTest.aPartitionOfHudiIsRefusedUnderAnyName`

`trips/sao_paulo/*.parquet` gave replaced and deleted rows, since the search for the table's log climbs only through folders such as `k=v` and `2027`. 0.4.0 does the same.

A pattern is now also refused if a file that it matches lies below a `.hoodie_partition_metadata`. The test was seen to fail first. Its folders are laid out by hand: no real Hudi was run.
It costs one more listing for a pattern such as `part-*`, whose own listing does not show that file.
