# Z661. A table with the partitions NULL and 'null' is never merged
Status: fixed
Found by: an independent tester (a model), on automatic merges
Test: `AutomaticMergeTest.nullAndTheTextNullAreMergedAsTwoPartitions`

Files were grouped by their partition's path, which is `s=null` for both. The group made two files where one was expected, so the whole merge failed, once a minute. No row was harmed.

The key now also says which values are NULL, for `OPTIMIZE` too.
