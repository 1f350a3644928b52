# Z3548. Two kinds of sound file are called damaged
Status: open
Found by: an independent tester (a model), on clients and connectors
Test: `LakehouseTest.zstdIsReadWithALongWindow`

A text file from `zstd --long=27` fails as damaged, since our library's stream does not take so long a window. The tester also saw that error for DuckDB's `PARQUET_VERSION v2` with 32-bit integers that lie far apart. That was not reproduced, since the tests have no DuckDB.

No fix was tried. The first needs another decoder.
