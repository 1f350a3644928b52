# PR9. An Iceberg `variant` can come out as its encoding
Status: fixed
Found by: an independent tester (a model), on public reports of faults in other systems
Test: `ForeignIcebergTest.aVariantIsNotReadAsItsEncoding`

A Parquet group without the `VARIANT` annotation was read as a struct of two byte strings, though the table's schema said `variant`.

**Fix.** The table's type decides. A scan of a column that holds a `variant`, `geometry` or `geography`, at any depth, fails with 0A000. Other columns can be read.
