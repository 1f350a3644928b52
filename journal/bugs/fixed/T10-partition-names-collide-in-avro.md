# T10. Partition columns whose names collide in Avro give XX000
Status: fixed
Found by: an independent tester (a model), on commits and jobs
Test: `FileLayoutTest.partitionFieldsThatAvroWouldGiveOneNameAreRefusedAtOnce`

Manifests are Avro, which spells `a b` as `a_x20b`. A table partitioned by both was made, and every insert failed. Such a partitioning is
now refused when it is given, with 22023.
