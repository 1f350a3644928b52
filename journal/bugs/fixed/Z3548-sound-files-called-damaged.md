# Z3548. Two kinds of sound file are called damaged
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `LakehouseTest.zstdIsReadWithALongWindow`, `LakehouseTest.aLongWindowReachesFarBackInAnyFrameAndShowsDamage`, `LakehouseTest.deltasMayBeWiderThanTheirIntegers`

**`zstd --long`.** Our library's stream takes no window above 8 MB. Such frames now go to zstd-jni, and all others to the old decoder.
Its window lies outside the heap, so all windows together may fill an eighth of the heap's size. Beyond that a read fails with 53200. That is a new native dependency of 7 MB.

**DuckDB's `PARQUET_VERSION v2`.** Reproduced with DuckDB 1.5.6. It takes the deltas of 32-bit integers without overflow, so they have 33 bits, which Trino's decoder refuses. `WideDeltas` cuts them to 32, which gives the same values.
Every page of such deltas now has its blocks' headers read twice. That was not measured.

The tests were seen to fail first.
